# Open: the sample misses some overlaps

- **Found by:** a model, from the documents and the code.
- **Symptom:** Records count twice after a small overlap, an edit of every record, a concurrent load of a part, or an edit of a file with almost no sample. A nearly whole copy clears an incomplete load.
- **Cause:** A load stores 21 hashes, however many records it has; an earlier release's stores none.
- **Fix:** None. A wider search narrowed the cases. An exact check needs a hash of every record in the catalog, and cannot tell equal events from copies.
- **Test:** `TestOverlapThatTheSampleMissesIsRefused`, `TestConcatenationWithAConcurrentlyLoadedPartIsRefused`, `TestEditedCopyOfALoadWithoutASampleIsRefused`, `TestFollowerSkipsAnEditedLogWithOneStoredRecord`, `TestNearlyWholeCopyOfAFailedFileLeavesItIncomplete` in `internal/ingest/loader`.
