# A backup shared the extents of another history

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Two continuations of a cold copy of 0.1.0 were backed up to one location. The second backup held a batch of the first.
- **Cause:** Equal cluster and extent IDs were taken for equal batches.
- **Fix:** A backup shares files only with one whose snapshot its own catalog has.
- **Test:** `TestBackupSharesNothingWithAnotherHistoryOfItsCluster`.
