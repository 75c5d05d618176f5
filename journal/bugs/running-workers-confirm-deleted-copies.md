# Running workers confirmed copies that they had deleted

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The directories of all coordinators were rolled back to before a drain, without `recover`, while the workers kept running. The new holders of an extent then deleted its only copies, at their next start or their hourly full list. Release 0.2.0 loses the extent too.
- **Cause:** [An offer](rolled-back-coordinators-deleted-moved-copies.md) relies on the holders whose heartbeats say that they are verified. A running worker got no full assignment list after the rollback, so it never reported the deleted copy. Nor did it check copies that the catalog had as open.
- **Fix:** A heartbeat names the last change of assignments that the worker has applied, by revision and catalog time. If the leader does not know that change, it relies on none of the worker's copies until the worker has answered a full list, open copies included. An offer also protects the extents that lost commands have opened, as a registration does.
- **Rejected:** A full list for every worker after every election. It needs no stored field, but loads the leader's link during a failover.
- **Tests:** `TestRolledBackCoordinatorsKeepMovedCopiesWhileFormerHoldersRun`, `TestRunningWorkersKeepLostExtentsAfterARollback`, `TestRolledBackCoordinatorsLearnAgainThatCopiesAreVerified`, `TestFullListReportsMissingOpenCopies`.
- **Cost:** About 20 bytes per heartbeat.
