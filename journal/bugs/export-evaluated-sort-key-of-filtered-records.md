# An export evaluated a sort key for records that its WHERE removes

- **Found by:** A model tester of SQL.
- **How it showed:** With over 100,000 records in a window's partition, `WHERE duration_ms <> 0 ORDER BY customer, bytes / duration_ms` above the window failed with `division by zero`.
- **Cause:** The ranges of the pages are computed on all records of the partition, since the window reads them all.
- **Fix:** A key that can fail after such a filter becomes two keys: whether it fails, and otherwise its value. The failing records get the first page, so the error still precedes the partition's rows if the filter keeps one. Guarding the key with the filter itself would not cover a filter on a rank.
- **Test:** `TestSortKeyMayFailForFilteredRecords`, `TestSortKeyThatFailsForASelectedRecordFailsTheExport`. 33 random exports of 260,000 records equaled PostgreSQL 15.
- **Cost:** For such a key, one more split of each large partition, and up to three evaluations per record instead of one.
