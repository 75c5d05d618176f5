# Files of a failed restore became copies of another backup's extents

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Two clusters that were upgraded from 0.1.0 have the same extent IDs. A restore of one's backup failed, and that of the other succeeded. After a worker's failure, queries returned records of the first backup with status 200, and a disk replacement lost the right ones.
- **Cause:** Since [offers](rolled-back-coordinators-deleted-moved-copies.md), a worker no longer deleted its unassigned copies after a restore. The catalog assigned them by their IDs, and a repair prefers intact local files. A planned repair could do the same, also with a purged extent of the cluster itself. The restore's own check of local files compared their size and last 256 bytes, which two different logs can share.
- **Fix:** `FinishImport` marks every worker. A marked worker is assigned no further imported extent. It waits for the requests of earlier restores to end, durably deletes its unassigned copies, and reports that. A file in its directory records the deletion, so that coordinators that are rolled back to the mark cannot have moved copies deleted. A restore keeps a local file only if it has the SHA-256 of the backup's object.
- **Rejected:** To refuse all offers of imported extents, which loses the moved ones after a rollback. To delete on the first full list without the mark, which leaves a repair free to choose the worker first.
- **Tests:** `TestLeftoverOfAFailedImportNeverBecomesACopy`, `TestWorkerGetsNoImportedExtentUntilItHasDeletedItsLeftovers`, `TestLeftoversAreDeletedDurablyAndOncePerImport`, `TestRestoreReplacesALogOfAnotherBackupWithTheSameLastRecords`.
- **Cost:** One commit per worker after a restore. A repeated restore reads the files that it keeps once more.
