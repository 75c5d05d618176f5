# A restore kept the target's claims, and disabled the backup's refusals

- **Found by:** the developer, while listing every kind of record.
- **How it showed:** Only in unit tests. A loader's claim from before the restore stayed valid for a restored table with the same ID. The backup's refusals of batches were imported, but no commit looked for them.
- **Cause:** Clearing skipped whatever a backup omits, and the restore did not copy `header.HasRefusals`.
- **Fix:** Both have an entry in the table of policies.
- **Test:** `TestRestoreAppliesThePolicyOfEachPrefix`, `TestRestoreKeepsTheRefusalsOfBatchesInEffect`, `TestEveryKeyPrefixAndHeaderFieldHasARestorePolicy`.
- **Cost:** None.
