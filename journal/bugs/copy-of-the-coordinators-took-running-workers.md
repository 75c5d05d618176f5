# A copy of the coordinators took the original's running workers

- **Found by:** a model tester of the second fix for moved coordinators.
- **How it showed:** The workers committed to the copy after `set-addresses` on a resized copy, or after `recover` on one with listen addresses. No release had this bug.
- **Cause:** The original refused a probe with other names, which counted as its absence. A worker took `0.0.0.0:7464` for a common member of two lists.
- **Fix:** The probe has no names, and a worker [accepts only a confirmed list](../address-epochs.md#wrong-guesses-of-the-second-fix).
- **Test:** `TestSetAddressesDoesNotConfirmACopyWithOtherMembers`, `TestUnconfirmedListIsIgnoredAlthoughItHasAKnownAddress`, `TestListenAddressOfASingleMemberIsNeverConfirmed`.
- **Cost:** Without a confirmation, a running worker learns an address only from a redirect or its next registration.
