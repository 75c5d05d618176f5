# Partly open: the quarantined files of extents that were purged before a restore stayed

- **Found by:** A model tester of the operator's tools.
- **How it showed:** A worker returned to a directory from before a purge and a restore, and never deleted those files.
- **Cause:** The restore had skipped their IDs, so the registration took them for extents of lost commands.
- **Fix:** As in an offer, an extent from before the last restore is no evidence of lost commands.
- **Test:** `TestQuarantinedFilesOfAnExtentThatWasPurgedBeforeTheImportAreDeleted`.
- **Still open:** A restore by 0.2.0 left no record, so the files stay (`TestQuarantinedFilesOfAnExtentThatWasPurgedBeforeAnImportOfRelease020AreDeleted`). The catalog sees an unknown extent in a skipped range, as it does if a rollback has lost that extent, and the files may then be its last copy.
- **Failed attempt:** At each registration, a worker deleted the quarantined files of the extents that the catalog does not have. That test passed, but in `TestQuarantinedFilesOfAnExtentOfLostCommandsAreKept` the worker deleted its copy of an acknowledged batch, which may be the last.
