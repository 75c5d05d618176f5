# A generated column made stored records unreadable

- **Found by:** a model tester of disputes.
- **Symptom:** `ADD COLUMN` accepted `bytes / duration_ms` although a stored duration was 0. `SELECT *` then failed on every snapshot, pinned ones too.
- **Cause:** The expression was only bound, and each query computed it for older records.
- **Fix:** `ADD COLUMN` first computes the expression for all retained records, as PostgreSQL does, and commits only to the table that it checked. [Earlier snapshots do not have the column](receipt-fails-after-add-column.md).
- **Test:** `TestGeneratedColumnThatFailsForAStoredRecordIsRefused`.
- **Costs and limits:** The statement scans its input columns, so it needs every shard and, on a large table, a longer timeout.
- **Related:** [records that arrive during the scan](record-arrived-during-column-check.md), and [retracted ones](later-generated-column-fails-on-earlier-snapshot.md).
