# A record that arrived during the scan of ADD COLUMN was not checked

- **Found by:** a model that was fixing generated columns.
- **How it showed:** Both the batch and the statement succeeded, although the expression fails for a record of the batch.
- **Cause:** The scan reads a snapshot, and scanning again never ends under steady ingest.
- **Fix:** Before the snapshot, the expression becomes part of the table's definition as a check. Workers compute it for each batch, a commit records a failure, and the column is then refused. The batch is stored, because the column may never be added.
- **Test:** `TestGeneratedColumnIsRefusedForARecordThatArrivesDuringItsCheck`, `TestConcurrentBatchAndGeneratedColumnLeaveTheTableReadable`.
- **Cost:** The definition changes twice, so batches in flight are parsed again twice. If the coordinator fails during the scan, workers keep computing the expression until a column of that name is added or 16 later checks displace it.
