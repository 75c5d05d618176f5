# After reset-time, a restore took an older backup

- **Found by:** a model tester of the catalog, as a lead; a model reproduced it.
- **How it showed:** The latest backup was not the last name in `manifests`.
- **Cause:** Names begin with the catalog time, which `reset-time` moves back.
- **Fix:** The time in a new name is raised above those of all earlier snapshots.
- **Test:** `TestLatestBackupIsFoundAfterTheTimeWasReset`.
