# The next file's CSV header satisfied the mark of a lost file

- **Found by:** a model tester of the loader.
- **Symptom:** A file that had only its header when the follower stopped was rotated away, without a gap.
- **Cause:** The mark recognized its file by its first bytes.
- **Fix:** The live file must have the inode and birth time of the mark.
- **Test:** `TestLogThatHadOnlyAHeaderIsStoredOrAGap`
