# After an upgrade, a resumed load stored the rejects of its first batch twice

- **Found by:** A model tester of the operator's tools.
- **How it showed:** `ingest` of 0.1.0 or 0.2.0 was killed between the rejects of its first batch and that batch. After the upgrade, the same command left 10 rejects instead of 5.
- **Cause:** The loader looked for an earlier release's load of rejects only if that release had stored records of the file.
- **Fix:** If such a load is ahead, the loader queries the table of rejects, and omits those with the same source, line and record.
- **Rejected:** To trust that load's offset once its digest matches the file. The load [outlives a drop of the table](rejects-lost-after-table-is-recreated.md), and other columns or options reject other records, which would then be stored nowhere.
- **Test:** `TestFirstBatchOmitsOnlyTheRejectsThatAnEarlierReleaseStored`.
- **Cost:** One read of the catalog per batch with rejects. Where an earlier release is ahead, one query per 256 rejects. Neither was timed.
