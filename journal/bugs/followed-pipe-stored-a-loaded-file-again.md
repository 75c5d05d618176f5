# A followed pipe stored a loaded file again

- **Found by:** a model tester of the loader.
- **How it showed:** After both files were loaded, `cat access.log.1 access.log | ingest --follow -` stored 5,000 duplicates, with exit status 0 and no gap.
- **Cause:** `checkExtension` exempted followed pipes.
- **Fix:** A pipe's backlog is compared like a followed file's. For an exact copy of another load, the follower lists a gap and exits with 1.
- **Test:** `TestFollowedPipeThatContinuesWithALoadedFileIsRefused`, `TestFollowedPipeContinuesAfterRecordsThatAreNoExactCopy`.
- **Cost:** Each pass samples its new records again, a commit has up to eight absent tags, and each identification of the pipe is followed by a search.
- **Open:** The comparison covers one pass and needs 32 records, so it misses a copy that arrives in smaller parts (`TestFollowedPipeThatRepeatsALoadedFileInSmallPartsIsRefused`, an expected failure). No fix was built for that case.
