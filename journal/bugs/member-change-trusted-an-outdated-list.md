# A change of the coordinators trusted an outdated list, or a rolled-back log

- **Found by:** two model testers.
- **How it showed:** One member had missed a change from 2 to 3. In the change to 5, only it and the empty members were running, and `recover` dropped all 20 batches. In a change from 3 to 2, a stale and a truncated log did the same, although the removed member had them.
- **Cause:** The previous members were those of the freshest running log. Half of their logs contain every commit only if none is rolled back.
- **Fix:** A change needs every member of the new list. The guide's command now has no `--accept-data-loss`, and then also needs the removed members, and [starts from the freshest of all logs](../address-epochs.md#generations).
  A removed member may be silent only [if the command names it](shrink-did-without-a-silent-removed-member.md).
- **Test:** `TestChangeOfMembersDoesNotTrustAnOutdatedList`, `TestChangeOfMembersKeepsCommitsThatOnlyARemovedMemberHolds`.
- **Cost:** A removed coordinator runs until the change is done.
