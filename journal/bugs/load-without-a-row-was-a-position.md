# A load of only startup lines served as a follower's position

- **Found by:** a model tester of the loader.
- **Symptom:** With copytruncate and `olddir`, a file was lost without a gap. With compression there was a false gap. A restart loaded files from before the first start.
- **Cause:** Every file of the log extends such a load, so the live file passed for its file, and every rotated file seemed loaded.
- **Fix:** Such a load gets no follow tag, so the previous load or the mark stays. A mark without a row that several rotated files match needs its inode or an older file, or else it is a gap.
- **Test:** `TestCopyOfALogThatHadOnlyStartupLinesIsStoredOrAGap`, `TestDeletedFirstFileThatHadNoRowIsAGap`, `TestFollowerAgreesWithTheRotationModel`
- **Cost:** A new log that is rotated twice before a follower has seen a record gets a gap even if no file was deleted.
