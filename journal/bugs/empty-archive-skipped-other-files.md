# An archive of 0 bytes skipped the other files, and stayed listed

- **Found by:** a model tester.
- **How it showed:** `ingest *.gz` ended at a file that its writer had just created. After the finished file was loaded, the check before billing still failed.
- **Cause:** The file failed like a corrupt archive, and its listed load had no content that a correction could match.
- **Fix:** It has its own error, which skips no file, and is tried again after the others. Any later load of its path clears it.
- **Test:** `TestEmptyArchiveIsListedAndSkipsNoOtherFile`, and `testdata/incomplete.txt` in `internal/ingest/loader`.
- **Cost:** If a job reuses one path, the next day's archive clears the entry too. The command of the empty one has exited with 1.
