# A restore made the receipts of an earlier table impossible to erase

- **Found by:** a model tester.
- **How it showed:** `purge --dropped` found no table, and the receipt kept its rows.
- **Cause:** The restore kept the target's receipts, but replaced the former names that lead to them.
- **Fix:** It stores [deferred erasures](../restore-policies.md#erasures).
- **Test:** `TestPurgeAfterARestoreErasesTheReceiptsOfTheTargetsTables`.
- **Cost:** One record per unerased table and restore.
