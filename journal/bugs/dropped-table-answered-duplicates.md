# A dropped table's keys made new batches duplicates

- **Found by:** a model tester of the catalog.
- **How it showed:** After `DROP TABLE` and `CREATE TABLE`, repeated batches got `"duplicate": true` and were stored nowhere.
- **Cause:** The identity check answered for the cached ID of a dropped table.
- **Fix:** That of [the renamed table](batch-stored-in-renamed-table.md).
- **Test:** `TestBatchUsesCurrentTableDefinition/recreated_0`.
