# After a disk error, a statement read a table from the coordinator's checkpoint

- **Found by:** a model tester of the catalog.
- **How it showed:** A statement counted 0 records in its second table, with status 200 and a receipt. Its snapshot had 3 to 20 batches.
- **Cause:** After a failed write, the member restores its checkpoint and rejoins Raft. Until the leader's next message, `Node.View` served that older state, and reads at a snapshot assumed that the state never goes back.
- **Fix:** The member records the last entry that the process has applied, and `View` fails below it. That covers every local read, including one that follows a barrier, the restriction to loads, and the erasure of receipts.
  A recovery can drop a snapshot for good, so each read at a snapshot also checks that the state has its record, and is otherwise `expired`.
- **Test:** `TestViewDoesNotReturnToTheCheckpointAfterADiskError` holds back the leader's messages, so it needs no luck. `TestReadAtASnapshotThatARecoveryHasLostFails`.
- **Cost:** One comparison per read of the catalog, and one lookup of a key per table of a statement.
