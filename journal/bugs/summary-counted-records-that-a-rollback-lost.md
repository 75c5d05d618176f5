# A load's summary counted the records that a rollback had lost

- **Found by:** a model tester of the operator's tools.
- **How it showed:** A file of 100,000 lines gave `stored 104208 records` after a restore. The table was exact.
- **Cause:** A chunk that was stored again counted twice.
- **Fix:** The loader keeps the ranges that it has stored in each load, and subtracts the lines beyond the end of the load whenever it identifies a file again. A follower also does so for each load that a rollback has shortened, whose file may be gone or get another ID. The total of a file or a pipe also omits the records of a dropped table.
- **Test:** `TestSummaryOmitsTheRecordsThatARollbackHasLost`, `TestFollowerCountsLinesOnceAfterARollback`, `TestFollowerCountsAFileOnceThatGetsAnotherLoadID`, `TestFollowerTotalsEqualTheTableAfterARollbackWithinALoad`.
- **Cost:** 40 bytes of memory for each commit that has rejects or follows another loader's, and one more catalog read for each lost load.
- **Replaced attempt:** A follower first had a second mechanism, which subtracted nothing and did not count a range of a load twice. Its total included lines that stayed lost, and had 400 for a log of 300 records once a file with a banner got another load ID.
