# A first start was silent about the files in `olddir`

- **Found by:** A model tester of the loader.
- **Symptom:** A file that a cron job had partly loaded before its rotation was neither finished, named nor a gap.
- **Cause:** Without a tagged load, the follower considered only the usual names beside the log.
- **Fix:** It names the files without a load. The newest loaded one of each naming scheme is a gap if it has grown, and so are later ones. They are not loaded, because the directory may be another site's.
- **Test:** `TestFirstStartListsTheRestOfALoadedFileInAnArchiveDirectory`, `TestFirstStartNamesTheFilesInAnArchiveDirectory`, `TestFirstStartNamesANumberedLogWithoutAGap`, `TestFirstStartListsTheFilesAfterOneThatWasLoadedUnderItsRotatedName`
- **Cost:** A first start compares up to 1,000 such files with the catalog.
