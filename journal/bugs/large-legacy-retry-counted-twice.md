# A large retry counted twice after an upgrade

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** A 10 MB batch of 0.2.0 was stored again after seven columns were added.
- **Cause:** The search over prefixes of the columns ended after 64 MiB of input.
- **Fix:** That of [the lost batch](new-batch-taken-for-legacy-duplicate.md).
- **Test:** `TestRetryOfALargeLegacyBatchIsDuplicateAfterManyAddedColumns`.
