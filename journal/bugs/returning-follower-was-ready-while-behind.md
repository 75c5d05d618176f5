# A returning coordinator was ready while far behind

- **Found by:** a model tester of the coordinators' copies.
- **How it showed:** After a partition or a pause, it was ready for 5 s although 35 to 48 s behind.
- **Cause:** The missing entries were dated by the arrival of the first append.
- **Fix:** [The same reset](follower-without-contact-stayed-ready.md) as for a follower that cannot call its leader.
- **Test:** `TestFollowerLagsAfterAPauseUntilItAppliesTheNextCommitIndex`.
- **Cost:** An idle cluster commits one barrier for the returning member.
