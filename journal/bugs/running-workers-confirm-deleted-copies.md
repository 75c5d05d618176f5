# Running workers confirm copies that they have deleted

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The directories of all coordinators were rolled back to before a drain, without `recover`, while the workers kept running. The new holders of an extent then restarted, and deleted its only copies. Queries failed with `shard_unavailable`. Release 0.2.0 loses the extent too.
- **Cause:** [An offer](rolled-back-coordinators-deleted-moved-copies.md) relies on the holders whose heartbeats say that they are verified. A running worker gets no full assignment list after the rollback, so it never reports the deleted copy.
- **Fix:** None yet. Stop all workers before replacing the coordinators' directories. The rollback of a majority is beyond the [guarantees](../../docs/guarantees.md#limits).
- **Test:** `TestRolledBackCoordinatorsKeepMovedCopiesWhileFormerHoldersRun` expects the failure.
