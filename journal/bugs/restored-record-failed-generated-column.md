# A longer retention restored a record for which a generated column fails

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** Queries that computed the column for it failed.
- **Cause:** `ADD COLUMN` checked only the retained records.
- **Fix:** It checks every record that is not purged.
- **Test:** `TestGeneratedColumnThatFailsForAnExpiredExtentIsRefused`.
- **Cost:** An expired record blocks the column until it is purged.
