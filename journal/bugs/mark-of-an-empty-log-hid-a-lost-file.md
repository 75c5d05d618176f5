# The mark of an empty log hid a lost file

- **Found by:** a model tester of the loader.
- **Symptom:** A follower was stopped before its log's first line. After copytruncate to a distant directory, the restart listed no gap.
- **Cause:** The mark recognized an empty file by its inode, which copytruncate keeps.
- **Fix:** The log's directory does not show whether that happened, so the restart lists a gap if the file has changed and no rotated file is beside it. Cost: that gap is also listed if there was no rotation, and needs `loads --accept`.
- **Test:** `TestCopytruncateOfALogThatWasEmptyIsStoredOrAGap` in `internal/ingest/loader`.
