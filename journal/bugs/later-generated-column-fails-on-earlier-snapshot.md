# A later generated column can fail on an earlier snapshot

- **Found by:** a model that was fixing generated columns.
- **How it showed:** `sum(ratio)` on an earlier snapshot failed with a division by zero.
- **Cause:** `ADD COLUMN` checks no retracted or purged record.
- **Fix:** None. The expression has no value for that record, so any answer, NULL included, would be wrong. Only a query that names the column fails, and none could when the snapshot was taken. The one alternative is to refuse the column, but retracting a bad record is how an operator makes it acceptable, and a pin would block it for good.
- **Checked:** On real processes, seven statements gave the same result with the column as with its expression written out. The six that exclude the record, by `WHERE` or `CASE`, were answered. So a query fails only if it needs the value that does not exist.
- **Test:** `TestLaterGeneratedColumnDoesNotFailOnAnEarlierSnapshot` expects the failure.
