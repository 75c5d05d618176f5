# A generated column made stored records unreadable

- **Found by:** a model tester of disputes.
- **Symptom:** `ADD COLUMN` accepted `bytes / duration_ms` although a stored duration was 0. `SELECT *` then failed on every snapshot, pinned ones too.
- **Cause:** The expression was only bound, and each query computed it for older records.
- **Fix:** `ADD COLUMN` first computes the expression for all retained records, as PostgreSQL does, and commits only to the table that it checked. [Earlier snapshots do not have the column](receipt-fails-after-add-column.md).
- **Test:** `TestGeneratedColumnThatFailsForAStoredRecordIsRefused`.
- **Costs and limits:** The statement scans its input columns, so it needs every shard and, on a large table, a longer timeout.
- **Still open:** Records that arrive during the scan are not checked (`TestGeneratedColumnIsRefusedForARecordThatArrivesDuringItsCheck`); a query that computes the column for a failing one gets an error. Scanning again never ends under steady ingest, so workers would have to check a pending column. A query on an earlier snapshot that needs the column can likewise fail for a record that has been retracted or purged since.
