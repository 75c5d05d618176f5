# The renamed files of a rolled-back worker blocked its repair

- **Found by:** A model tester of restores.
- **How it showed:** A worker whose records used 60% of its disk started on a directory from a failed restore. It renamed its 16 copies to `unverified.*`, and the repair filled the disk. 6 extents stayed at one copy, and batches got 503.
- **Cause:** Nothing deleted the renamed files.
- **Fix:** A repair deletes those of its extent once the new copy is verified and durable. The worker also lists their extents in its inventory, and deletes the files when the catalog removes its copy, which follows a purge or two verified copies elsewhere.
- **Test:** `TestQuarantinedFilesAreDeletedOnlyAfterTheRepairOfTheirExtent`, `TestQuarantinedFilesOfAPurgedExtentAreDeleted`, `TestQuarantinedFilesAreDeletedAfterARepairOnAnotherWorker`.
- **Second fix:** The files still blocked the only possible repair if they left no space for one extent. If a repair fits only without quarantined files, its sources verify each segment that it needs. It then deletes the quarantined files of its own extent before the download (`TestQuarantinedFilesDoNotBlockTheOnlyPossibleRepair`, `TestFullDiskKeepsQuarantinedFilesUnlessTheSourceIsIntact`).
- **Cost:** The source reads that extent twice. If its disk is lost during the download, the quarantined files are no longer there for a manual recovery.
- **Rejected:** To delete them whenever the disk is full, because they may be the last intact copy.
