# A change to fewer coordinators did without a silent removed one

- **Found by:** a model tester of the first fix for moved coordinators.
- **How it showed:** 0.4.0's steps lost 20 of 20 batches after one rolled-back log, with exit status 0. The new steps were refused on directories of 0.4.0.
- **Cause:** `--accept-data-loss`, which those steps require, also waived the removed member's log. Without a table, `recover` had no address for it.
- **Fix:** `recover` [needs its answer, or its name](../address-epochs.md#a-silent-removed-member) in `--lost-coordinators`. Members report the addresses of removed ones that probe them.
- **Test:** `TestChangeOfMembersKeepsCommitsThatOnlyARemovedMemberHolds`, `TestChangeOfMembersFindsARemovedMemberWithoutAddressFiles`.
- **Cost:** 0.4.0's steps for fewer coordinators are refused.
