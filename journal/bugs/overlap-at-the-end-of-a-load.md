# A file that began with the last records of a load was counted twice

- **Found by:** a model, from the code.
- **Symptom:** Two exports with 2% of their records in common were both stored.
- **Cause:** Ten hashes of a whole file rarely include one of a small part.
- **Fix:** The smallest window hash of the common part is a suffix minimum of the earlier file and a prefix minimum of the later. A load stores both chains, about ln(n) hashes each. Four distinct common records suffice.
- **Test:** `TestFileThatOverlapsTheStartOrEndOfALoadIsRefused`, `TestFilesWithOneTrailerOrARepeatedRequestAreAllLoaded`
- **Cost:** About 30 more tags. `BenchmarkLoadSize` gives 4,760 bytes per load on disk instead of 3,280.
