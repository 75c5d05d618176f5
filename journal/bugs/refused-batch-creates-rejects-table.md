# A batch for a dropped table created its table of rejects again

- **Found by:** a model tester.
- **How it showed:** `undrop` of the dropped `TABLE_rejects` then failed.
- **Cause:** The worker had the dropped table in its cache, and stored the rejects first.
- **Fix:** It fetches the table before it creates one for its rejects.
- **Test:** `TestBatchForADroppedTableCreatesNoTableOfRejects`.
- **Cost:** One read of the catalog, once.
