# A replacement revealed a record for which a generated column fails

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** `SELECT *` failed once a load was complete that was unfinished during `ADD COLUMN`.
- **Cause:** `ADD COLUMN` did not check hidden batches.
- **Fix:** It reads them too.
- **Test:** `TestGeneratedColumnThatFailsForAHiddenBatchIsRefused`.
- **Cost:** A hidden record blocks the column until it is retracted or purged. An extent takes one more pointer in a coordinator's memory.
