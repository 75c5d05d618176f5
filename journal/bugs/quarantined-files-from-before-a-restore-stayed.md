# The quarantined files of extents that were purged before a restore stayed

- **Found by:** A model tester of the operator's tools.
- **How it showed:** A worker returned to a directory from before a purge and a restore, and never deleted those files.
- **Cause:** The restore had skipped their IDs, so the registration took them for extents of lost commands.
- **Fix:** As in an offer, an extent from before the last restore is no evidence of lost commands.
- **Test:** `TestQuarantinedFilesOfAnExtentThatWasPurgedBeforeTheImportAreDeleted`.
