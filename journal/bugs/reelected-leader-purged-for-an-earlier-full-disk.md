# A re-elected leader purged a dropped table for a disk that was full in its previous term

- **Found by:** a model tester of the coordinators.
- **How it showed:** With every disk 99% free, the leader logged a purge for a full disk, and `undrop` got 404.
- **Cause:** The heartbeats of a term were dropped only by the first liveness step of the next. Any other control step could run before it.
- **Fix:** The loop of every control step drops them when the coordinator does not lead, or leads in another term.
- **Test:** `TestDeposedLeaderDropsTheHeartbeatsOfItsTerm`.
- **Cost:** None.
