# A byte-order mark between two JSON objects panicked the loader

- **Found by:** a model tester.
- **How it showed:** `slice bounds out of range` ended a bucket follower.
- **Cause:** The splitter skipped the padding, and the hasher read the record with it.
- **Fix:** Both skip any mix of NUL bytes and marks.
- **Test:** `TestPaddingBeforeAJSONRecordDoesNotChangeItsHash`.
- **Cost:** None.
