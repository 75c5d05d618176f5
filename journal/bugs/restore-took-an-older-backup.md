# After reset-time, a restore took an older backup

- **Found by:** a model tester of the catalog, as a lead; a model reproduced it.
- **How it showed:** The latest backup was not the last name in `manifests`.
- **Cause:** Names begin with the catalog time, which `reset-time` moves back.
- **Fix:** Backups are ordered by snapshot ID, and one that a lost history's higher ID would hide is refused. A first attempt raised the time in each new name, which did not correct existing locations.
- **Test:** `TestLatestBackupIsFoundAfterTheTimeWasReset`.
