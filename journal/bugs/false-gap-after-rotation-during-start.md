# A rotation during the start of a follower left a false gap

- **Found by:** a model tester of the loader.
- **Symptom:** All records were stored, and loading the archive did not clear the gap.
- **Cause:** The archive of the open file was unknown to the scan, and the open file, which still counted as live, got another load.
- **Fix:** The copy of an open, deleted file is no gap. Loading a stored file clears its gap.
- **Test:** `TestLogThatIsCompressedWhileAFollowerStartsIsNoGap`, `TestLoadingAStoredFileClearsItsGap`
