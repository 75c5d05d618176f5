# Day files slow the rankings of flat URLs, and some bills (open)

- **Found by:** [the check of costs](../cost-check.md).
- **How it showed:** Flat or tied URLs under a filter, and bills under an `OR` or a suffix, take 3 to 7.5 times the segments' CPU time or disk bytes. The answers are right.
- **Cause:** Known only for rankings. Five rankings of 400,000 flat records had the same rounds and network bytes on both sources, so the cost is in the tasks' scans. Those with a filter took 2.6 to 5 times the CPU time, and 1.1 to 2.4 times the disk bytes.
  In a profile of three such rankings of 2 million records, 93% of the day files' time was in `readTier`: 61% in `scanTableTotals`, which adds unsorted cells in a hash table, and 21% in `setHashes`, mostly for texts of the dictionary.
- **Fix:** None was tried. It needs a profile at full size, because the same scans serve the skewed data for which day files are faster.
- **Test:** `TestRankingOfFlatURLsReadsNoMoreWithDayFiles` expects the failure: 1.3 against 0.4 MB for 25,600 records, without a filter. No test shows the bills. One under an `OR` took 7 times the CPU time but read fewer bytes, and CI asserts no times.
- **Attempts:** There was no time to try a fix for the open case before release 0.5.0.
