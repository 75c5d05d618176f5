# Open: the sample misses some overlaps

- **Found by:** a model, from the documents and the code.
- **Symptom:** Records count twice if they are a small part from the middle of a file, after an edit of every record, or if the load has no sample.
- **Cause:** A load stores a bounded number of hashes, however many records it has; an earlier release's stores none.
- **Fix:** None for these cases. A wider search, a [larger sample](replace-retracts-load-with-large-overlap.md) and the [chains of minima](overlap-at-the-end-of-a-load.md) have removed the others. A model tester of the loader found that a reformatted file with one record counted twice; one common record now suffices if neither file has another, and the new one has no header (`TestReformattedFileWithOneRecordIsRefused`).
- **Test:** Each case below names its own, in `internal/ingest/loader`.

| Test | Why it stays |
|---|---|
| `TestOverlapThatTheSampleMissesIsRefused` | To recognize any 20 records of a load, the catalog needs a hash for every 20, so it would grow with the records. The mirror case needs a lookup for every 20 of the new file. Short records such as `a,7` are equal in unrelated files. A hash that ignores the order of fields would equate `1,23` and `23,1`. A single common CSV row refused an independent file with another header (`TestEqualSingleRowsUnderDifferentHeadersAreBothLoaded`), so it counts only [with its header line](one-row-file-without-its-title.md). |
| `TestConcatenationWithASmallConcurrentlyLoadedPartIsRefused` | A file of several batches repeats its search after its parse, unless it has quarantine (`TestLargeConcatenationIsRefusedIfAPartIsStoredDuringItsParse`). The commit [checks 130 probes](concatenation-with-a-concurrent-part.md). All 2,500 exceed the 8 KiB that proxies accept in the `Load-Range` header, and would not help if the concatenation commits first, which is the case above. |
| `TestFollowerDoesNotStoreABacklogWhoseFilteredCopyIsLoaded` | A follower refuses only an [exact copy](follower-backlog-counted-twice.md). Refusing any overlap was built, and [stopped ordinary logs](health-checks-stopped-a-follower.md): the health checks filtered from a log equal the log of an idle site. |
| `TestEditedCopyOfALoadWithoutASampleIsRefused` | Release 0.1.0 stored only hashes of prefixes, which all include the first record. A copy without it shares none. The name is no evidence, because the next file of a log has it too. |
