# A file that began with the last records of a load was counted twice

- **Found by:** a model, from the code.
- **Symptom:** Two exports with 2% of their records in common were both stored.
- **Cause:** Ten hashes of a whole file rarely include one of a small part.
- **Fix:** The smallest window hash of the common part is a suffix minimum of the earlier file and a prefix minimum of the later. A load stores both chains, about ln(n) hashes each. Four common records suffice if they are [improbable](zipfian-files-refused.md) in both files.
- **Test:** `TestFileThatOverlapsTheStartOrEndOfALoadIsRefused`, `TestFilesWithOneTrailerOrARepeatedRequestAreAllLoaded`, `TestOverlapsAreRefusedAndOtherRecordsAreStoredOnce`, `TestOverlapIsRefusedDespiteBannersAndFooters`, `TestOverlapWithTheStartOfAFollowedLoadIsRefused`
- **Cost:** About 30 more tags. `BenchmarkLoadSize` gives 4,760 bytes per load on disk instead of 3,280. Adding a line to a file of 245 MB takes 1.7 s instead of 0.7 s, in one run each.

A model tester of the loader showed that the first version missed overlaps. These were the causes:

| Missed | Cause | Fix |
|---|---|---|
| Short records | Files without a record of 16 bytes did not search. | The frequencies decide, not the size. |
| A load that had grown | A resumed sample lacked the three windows across its old end. | A grown file is sampled from its start. |
| The last records of a load alone, or an overlap that ends near the load's end | Both counted as a common trailer. | A trailer needs an equal last window, and other records in both files. |
| Repeated headers, and bad records after the last row | They were part of windows. | They are omitted. |
| The start of a followed load | Both chains waited for the end of the file. | The prefix minima are always stored. |
