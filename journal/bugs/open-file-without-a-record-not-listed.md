# An open file without a complete record was not listed

- **Found by:** a model tester of the loader.
- **Symptom:** A one-line JSON array that its writer had open stored nothing, and no load was incomplete.
- **Cause:** Without a first record the file has no fingerprint.
- **Fix:** It is listed under its base name and inode, until that file starts a load. If it is renamed first, the entry needs `loads --accept`.
- **Test:** `TestOpenFileWithoutACompleteRecordIsIncomplete` in `internal/ingest/loader`.
