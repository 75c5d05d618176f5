# A leader resigned every 7 s for a member that could not be elected

- **Found by:** A model tester of the core under faults.
- **How it showed:** With a one-way partition between two sites, the catalog had no leader for 3 s of every 7 s. The fix for a leader that no worker can call had introduced it.
- **Cause:** Any coordinator that the workers could call counted as a successor, even one that could not call the other members.
- **Fix:** A leader resigns only if such a coordinator is also its active follower in Raft.
- **Test:** `TestLeaderStaysIfWorkersCanCallOnlyAMemberThatCannotBeElected`.
- **Cost:** None.
