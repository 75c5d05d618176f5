# The mark of an empty log accepted any archive

- **Found by:** a model tester of the loader.
- **Symptom:** A follower stopped before its log's first line. After two rotations with `rotate 1` and `compress`, the restart stored 200 of 300 lines and listed no gap.
- **Cause:** A mark without a row matches any later archive or copy, and `isMarkAmbiguous` required two such files.
- **Fix:** One file is ambiguous too, unless the mark has a row, that file has the marked inode, or an older file remains. That also covers a header, a banner and copytruncate.
- **Cost:** A single rotation with compression or copytruncate leaves the same files, so it gets that gap too if no older file remains, and needs `loads --accept`. `TestCopytruncateOfALogThatWasEmptyIsStoredOrAGap` required no gap there. It now requires one, and none if an older file remains.
- **Test:** `TestDeletedFirstFileIsAGapIfOneArchiveRemains`, `TestDeletedFirstFileWithAHeaderIsAGapIfOneArchiveRemains` and `TestOnlyArchiveWithTheMarkedRowsIsNoGap` in `internal/ingest/loader`.
- **Open:** The false gap after one rotation has the expected-failure test `TestFirstRotationOfALogThatWasEmptyIsNoGap`. The rotation model also meets it with `-rotation-seeds 300`, in seeds 90, 137 and 255.
