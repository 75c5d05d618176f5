# The renamed files of a rolled-back worker blocked its repair

- **Found by:** A model tester of restores.
- **How it showed:** A worker whose records used 60% of its disk started on a directory from a failed restore. It renamed its 16 copies to `unverified.*`, and the repair filled the disk. 6 extents stayed at one copy, and batches got 503.
- **Cause:** Nothing deleted the renamed files.
- **Fix:** A repair deletes those of its extent once the new copy is verified and durable.
- **Test:** `TestQuarantinedFilesAreDeletedOnlyAfterTheRepairOfTheirExtent`.
- **Cost:** None.
- **Open:** The operator still deletes the files of an extent that is purged or repaired on another worker, or if the disk has no space for any repair. They are not in the inventory, so the catalog never declares them obsolete; that change was not attempted. `TestQuarantinedFilesOfAPurgedExtentAreDeleted` expects the failure for a purge.
- **Rejected:** To delete them when the disk is full, because they may be the last intact copy.
