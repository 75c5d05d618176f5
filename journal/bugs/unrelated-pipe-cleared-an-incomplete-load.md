# An unrelated pipe cleared an incomplete load

- **Found by:** a model tester of the loader.
- **How it showed:** A followed pipe with one unterminated record listed an incomplete load. A pipe with other records removed it, leaving 199 of 200 records.
- **Cause:** The [load without records](dropped-last-line-of-a-pipe-was-not-listed.md) was identified by a name and an inode, which all pipes share.
- **Fix:** It is identified by the pipe's content, so only a new pipe with that first record removes it.
- **Test:** `TestOnlyAPipeWithTheDroppedRecordClearsItsIncompleteLoad`.
- **Cost:** If the record was truncated, is in UTF-16 or follows a banner, the complete pipe no longer removes the load, which needs `loads --accept` (`TestCompletePipeClearsTheIncompleteLoadOfItsTruncatedFirstRecord`, an expected failure). That already held for content that had been loaded before. No fix was built for this false alarm.
