# A followed pipe stored a loaded file again

- **Found by:** a model tester of the loader.
- **How it showed:** After both files were loaded, `cat access.log.1 access.log | ingest --follow -` stored 5,000 duplicates, with exit status 0 and no gap.
- **Cause:** `checkExtension` exempted followed pipes.
- **Fix:** A pipe's backlog is compared like a followed file's. For an exact copy of another load, the follower lists a gap and exits with 1.
- **Test:** `TestFollowedPipeThatContinuesWithALoadedFileIsRefused`, `TestFollowedPipeContinuesAfterRecordsThatAreNoExactCopy`.
- **Cost:** Each pass samples its new records again, a commit has up to eight absent tags, and each identification of the pipe is followed by a search.
- **Second fix:** The comparison covered one pass and needs 32 records, so it missed a copy that arrived in smaller parts. A commit now also conflicts with a load that begins with the pipe's last records. The follower then defers those while they agree with that load's checkpoints, until the pipe differs, ends or is refused. Tests: `TestFollowedPipeThatRepeatsALoadedFileInSmallPartsIsRefused`, `TestFollowedPipeStoresNoRecordOfACopyInPartsOfAnySize`, `TestFollowedPipeStoresDeferredRecordsThatAreNoCopy`, `TestLastPassOfAFollowedPipeStoresItsDeferredRecords`. A pipe's commit of n records has about 3 + ln(n) more absent tags. While records are deferred, each poll searches the catalog and reads the pipe's temporary file, and SIGKILL loses them like any unstored input.
- **Limit:** As for [a followed file](sample-misses-small-overlaps.md), a copy with under 32 varied records, or without times, is stored. So are up to three first records that are under 64 bytes without a header, or whose time has no seconds, if they arrive alone.

A model tester found that multi-line JSON in small parts still counted twice. Such a record begins with the line terminator after the previous one, so it lacked the fingerprint of the load. The comparison now also skips that terminator (`TestFollowedPipeStoresNoRecordOfAJSONCopyInParts`). The deferral is [restricted](shared-health-checks-were-taken-for-copies.md) for health checks.
