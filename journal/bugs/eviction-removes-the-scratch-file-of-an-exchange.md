# A wait for memory removed the scratch file of a keyed exchange

- **Found by:** Repeated runs of `TestKeyedExchangeIsLinearInTheRecords`, which failed 3 times in 40 under the race detector.
- **How it showed:** The same query read 1.4 to 7.4 MB, and wrote its scratch file up to three times. The answers were right.
- **Cause:** The file belonged to the task's cached scan. A reservation that had to wait, such as a merge of the query's own, evicted that scan if no column was using it at that moment.
  The next slice wrote the file again. With fewer than 16 slices left, each made a pass over all rows instead.
- **Fix:** Scratch files have their own cache in the session, which a lack of memory does not evict. That includes the reports of a grouped step. The uncovered segments of a task with day files still lose their file with their scan.
- **Test:** `TestScratchFileSurvivesTheEvictionOfCachesUntilItsSessionEnds`. The query above reads 1,419,888 bytes in each of 40 runs.
- **Cost:** A query keeps its latest 8 files until it ends, as it already did with enough memory.
