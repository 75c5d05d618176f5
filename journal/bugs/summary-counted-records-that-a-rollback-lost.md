# A load's summary counted the records that a rollback had lost

- **Found by:** a model tester of the operator's tools.
- **How it showed:** A file of 100,000 lines gave `stored 104208 records` after a restore. The table was exact.
- **Cause:** A chunk that was stored again counted twice.
- **Fix:** The loader keeps the counts of each chunk, and subtracts those beyond the offset of the load whenever it identifies the file again. That includes a followed pipe, and the totals after `DROP TABLE`.
- **Test:** `TestSummaryOmitsTheRecordsThatARollbackHasLost`.
- **Cost:** 16 bytes of memory per commit, which is 1.4 MB a day for a followed pipe with a commit each second.
- **Followed files:** Their follower keeps the merged ranges of records and bytes that it has stored in each load, about 300 bytes per file, and counts no line of those again (`TestFollowerCountsLinesOnceAfterARollback`).
- **Limit:** That total includes lost lines whose file is gone, for which the follower lists a gap. A file still counts twice in it if it gets another load ID after the restore, which needs a banner and the loss of an earlier file (`TestFollowerCountsAFileOnceThatGetsAnotherLoadID`, an expected failure). No fix was built for that.
