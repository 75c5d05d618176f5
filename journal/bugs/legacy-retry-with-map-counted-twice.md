# A retry with `map` counted twice after an upgrade

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** After `ADD COLUMN` of the mapped field, a batch of 0.2.0 was stored again, or got 409.
- **Cause:** The lookup assumed that without `ignore` or quarantine no new column receives a field.
- **Fix:** That of [the lost batch](new-batch-taken-for-legacy-duplicate.md).
- **Test:** `TestRetryOfALegacyBatchIsDuplicate/mapped_field`.
