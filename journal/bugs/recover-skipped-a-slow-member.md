# `recover` skipped members that were slow for a second

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Two old members stalled for 2 s during a change of the members. `recover` took the stale third, said nothing, and 10 acknowledged records were lost.
- **Cause:** One probe of 1 s, and a majority that counted the new, empty members.
- **Fix:** It waits 10 s for every member and names the missing logs. A change of the members needs the logs of at least half of the previous ones, which intersect every quorum.
- **Test:** `TestRecoverWaitsForASlowMember`, `TestChangeOfMembersNeedsEveryCommit`.
- **Cost:** A recovery without a member takes 10 s longer. A change from 3 members to 1 takes two steps, and so does a recovery under new names.
