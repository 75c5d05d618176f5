# `--replace` retracted a load that the file largely overlapped

- **Found by:** a model tester of the loader.
- **Symptom:** A file with 70% of a load's records and many new ones replaced it under 6 of 30 sources.
- **Cause:** Nine of ten sampled hashes counted as nearly all. Requiring all ten still accepted 3%.
- **Fix:** A load stores the 256 smallest keys of its records, unindexed, and the file must have 95% of them. That is exact below 256 records. Above, a file with 85% passes with a probability below one in a million. Repeated records are no evidence. Without that sample `--replace` needs the same beginning or name, and otherwise names the retraction. Requiring those always would be exact, but would refuse a renamed copy with two early edits.
- **Test:** `TestReplaceKeepsALoadWithALargeOverlap`, `TestReplaceKeepsAnOverlappingLoadOfFewDistinctRecords`, `TestFollowerStoresTheSampleOnlyWhenTheFileIsFinished`
- **Cost:** 1 KB per load in the catalog. At first a follower sent the sample with each commit that changed it, which is most of a file's first 256. It now sends it once, when the file is finished.
