# Open: the sample misses some overlaps

- **Found by:** a model, from the documents and the code.
- **Symptom:** Records count twice if they are a small part from the middle of a file, after an edit of every record, or if the load has no sample.
- **Cause:** A load stores a bounded number of hashes, however many records it has; an earlier release's stores none.
- **Fix:** None for these cases. A wider search, a [larger sample](replace-retracts-load-with-large-overlap.md) and the [chains of minima](overlap-at-the-end-of-a-load.md) have removed the others. A model tester of the loader found that a reformatted file with one record counted twice; one common record now suffices if neither file has another, and the new one has no header (`TestReformattedFileWithOneRecordIsRefused`).
- **Test:** Each case below names its own, in `internal/ingest/loader`.

Two more cases are fixed:

- **Reordered columns.** An anchor hashes the second to ninth record of a CSV file with each value beside the name of its column, so `1,23` and `23,1` still differ under one header (`TestCopyWithSwappedColumnsIsRefusedOrReplaces`, `TestFileWithSwappedValuesUnderTheSameHeaderIsLoaded`). It costs one tag, and does not cover earlier loads, JSON, or a delimiter within a value.
- **A filtered copy of a follower's backlog.** Refusing any overlap was built, and [stopped ordinary logs](health-checks-stopped-a-follower.md). The follower now refuses if the file has every sampled record of the load, and those in the backlog have 32 different numbers. Health checks have one size, even if their targets differ (`TestFollowerDoesNotStoreABacklogWhoseFilteredCopyIsLoaded`, `TestBacklogWithAllHealthChecksOfAnIdleSiteIsStoredIfTheirTargetsDiffer`). It reads the file once for each load that shares records with the backlog. Above 256 records, a few records of that load may be its own.

| Test | Why it stays |
|---|---|
| `TestOverlapThatTheSampleMissesIsRefused`, small part of a load | To recognize any 20 records of a load, the catalog needs a hash for every 20, so it would grow with the records. Built: 1,000 tags of each kind instead of 10 refused 1 of 10 parts of 20 in 60,000 records, and a real catalog rejected the attributes, which exceed 3 KiB. |
| The same test, small loaded part | It needs a lookup for every 20 records of the new file. Built: 32,000 probes instead of 1,000, which take 160 requests, refused 10 of 10 files of 60,000 records instead of 5, but 0 of 5 files of a million on real processes. |
| The same test, short records | Records such as `a,7` are equal in unrelated files. Built: tags for records of any length passed the test, but refused 36 of 60 independent daily files in which 30% of 500 quantities change, instead of 1. A single common CSV row refused an independent file with another header (`TestEqualSingleRowsUnderDifferentHeadersAreBothLoaded`), so it counts only [with its header line](one-row-file-without-its-title.md). |
| `TestConcatenationWithASmallConcurrentlyLoadedPartIsRefused` | A file of several batches repeats its search after its parse, unless it has quarantine (`TestLargeConcatenationIsRefusedIfAPartIsStoredDuringItsParse`). The commit [checks 130 probes](concatenation-with-a-concurrent-part.md). All 2,500 exceed the 8 KiB that proxies accept in the `Load-Range` header. Built: a sequence number for each source as an absent tag, so that any first commit since the search is a conflict, passed the test. Each conflict repeats the parse, so the work grows with the square of the concurrent loads, and small files can starve a large one. 40 files took 6.3 s instead of 1.5 s, and 11 s instead of 0.8 s from 40 processes. It does not help if the concatenation commits first, which is the first case. |
| `TestFollowerDoesNotStoreABacklogWhoseShortFilteredCopyIsLoaded` | A copy with under 32 different numbers or without times cannot be told from the log of an idle site, whose health checks and scanners the followed log has too. |
| `TestEditedCopyOfALoadWithoutASampleIsRefused` | Release 0.1.0 stored only hashes of prefixes, which all include the first record. A copy without it shares none. The name is no evidence, because the next file of a log has it too. Only the length and the record count remain. Built: refusing a file that has one record and up to 200 bytes less than such a load passed the test, but refused 15 of 60 independent files of 500 to 700 records, beside 60 such loads. |
