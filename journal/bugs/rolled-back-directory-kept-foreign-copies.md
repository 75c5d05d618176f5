# Partly open: a worker's directory from before the end of a restore was trusted

- **Found by:** A model tester of the operator's tools, as a lead.
- **How it showed:** Two clusters that were upgraded from 0.1.0 have the same extent IDs. A restore of one's backup failed, a worker's directory was copied, and a restore of the other's succeeded. Once the worker ran on that copy, half the records of an answer were from the first backup.
- **Cause:** A worker [deletes its leftovers](failed-restore-left-foreign-copies.md) once per restore, and only the unassigned ones. It recognizes an assigned copy by its ID and batch count.
- **Fix:** A restore writes `pending` to `extents/import` before it changes a copy, and the deletion of the leftovers overwrites that. A registration tells the worker whether it has reported that deletion. If it has, and the file says `pending`, it [quarantines](rolled-back-worker-deleted-restored-copies.md) the copies that the successful attempt had not completed, before it serves.
- **Test:** `TestDirectoryOfAFailedImportIsNotTrustedAfterARollback`, `TestRestartOfAllWorkersKeepsTheImportedCopies`.
- **Cost:** One synced file per worker and restore.
- **Rejected:** To distrust a directory without that file. After its loss on both holders, a restart would delete both intact copies.
- **Still open:** A copy of the directory from before the restore's first request, and a worker that stopped between the end of the restore and its report (`TestDirectoryFromBeforeAnImportIsNeverTrustedAfterARollback`). Only a digest of each extent in the catalog would tell their files from the restored ones.
