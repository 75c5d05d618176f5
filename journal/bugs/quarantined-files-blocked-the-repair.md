# The renamed files of a rolled-back worker blocked its repair

- **Found by:** A model tester of restores.
- **How it showed:** A worker whose records used 60% of its disk started on a directory from a failed restore. It renamed its 16 copies to `unverified.*`, and the repair filled the disk. 6 extents stayed at one copy, and batches got 503.
- **Cause:** Nothing deleted the renamed files.
- **Fix:** A repair deletes those of its extent once the new copy is verified and durable. The worker also lists their extents in its inventory, and deletes the files when the catalog removes its copy, which follows a purge or two verified copies elsewhere.
- **Test:** `TestQuarantinedFilesAreDeletedOnlyAfterTheRepairOfTheirExtent`, `TestQuarantinedFilesOfAPurgedExtentAreDeleted`, `TestQuarantinedFilesAreDeletedAfterARepairOnAnotherWorker`.
- **Cost:** None.
- **Open:** The operator still deletes the files if no worker has space for the repair. `TestQuarantinedFilesDoNotBlockTheOnlyPossibleRepair` expects that failure.
- **Rejected:** To delete them when the disk is full, because they may be the last intact copy.
