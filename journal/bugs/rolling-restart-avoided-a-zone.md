# A rolling restart made a writer avoid a whole zone

- **Found by:** a model tester of the storage.
- **How it showed:** After each worker of one zone had restarted in turn, new batches had both copies in the other.
- **Cause:** A writer avoided a failed worker for 30 s, even once it was back, and avoidance outranks the zone.
- **Fix:** A writer pings an unreachable worker every second, and stops avoiding it when it answers. [The planner](copies-stayed-in-one-zone.md) corrects what remains.
- **Test:** `TestRollingRestartKeepsEveryBatchInTwoZones`.
- **Cost:** Up to 30 pings per failure. Ranking the zone above avoidance was rejected: writes would stall while the other zone is dead but not yet down.
