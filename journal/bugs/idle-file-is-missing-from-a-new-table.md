# An idle live file is missing from a new table

- **Found by:** A model tester of the loader.
- **How it showed:** After an immediate `DROP TABLE` and `CREATE TABLE`, the table had 0 of 50 rows after 45 s, and no gap. The log's next line stored them all. A rotation before that line was not tested.
- **Cause:** From reading the code, `maybeReportNewTable` does not reset the live file's last view, so `pollFile` skips the unchanged file.
- **Fix:** None was attempted. A reset as in `resumeAfterRollback` is the likely one.
- **Test:** `TestFollowerStoresAnIdleLiveFileInANewTable` expects the failure.
