# The backlog check was off for a log that began in second 0 of a minute

- **Found by:** A model tester of the loader.
- **How it showed:** 1,000 lines that had been loaded from a copy counted twice.
- **Cause:** Only the first rows decided whether a file has times, and whole minutes did not count.
- **Fix:** A follower judges the copied rows, and accepts any time. A manual load also considers the file's last record.
- **Test:** `TestCopiedBacklogIsRefusedIfTheLogBeginsInSecondZero`, `TestConcatenationIsRefusedIfTheLogBeginsInSecondZero`
