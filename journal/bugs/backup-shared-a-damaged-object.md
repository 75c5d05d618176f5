# A backup shared a damaged object

- **Found by:** the journal and the documents.
- **How it showed:** The backup exited with 0 and could not be restored.
- **Cause:** Shared files were checked only by their size.
- **Fix:** Their digests are checked, unless `--verify-all=false` or `"verify_all": false` is given.
- **Test:** `TestBackupReplacesDamagedSharedFilesByDefault`.
- **Cost:** Every backup reads one whole copy of the data from the location.
