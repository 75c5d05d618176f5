# The files of a failed restore left no space for the next

- **Found by:** A model tester of the operator's tools.
- **How it showed:** The restore of the latest backup failed on a missing object. That of an earlier one, which takes 75% of the disks, then failed with "too little free space" in every attempt.
- **Cause:** Workers deleted the copies of earlier attempts only after a restore had finished.
- **Fix:** Before its first fetch on a worker, and on each full worker, an attempt has the copies of earlier attempts deleted, except those that it assigns to that worker. Each deletion passes the [fence](superseded-restore-replaced-copies.md) of a fetch, and never affects a copy of its own attempt, so a late request is harmless. A copy that no restore has fetched stays, because it may be in no backup.
- **Rejected:** To delete only the extents that the manifest lacks. Another manifest assigns the common extents to other workers, so their old copies would stay.
- **Tests:** `TestRestoreReclaimsTheSpaceOfAFailedAttempt`, `TestRepeatedRestoreReusesTheFetchedFiles`, `TestCleanupDeletesOnlyUnusedCopiesOfEarlierAttempts`, `TestLaterRestoreAwaitsADeletionOfTheEarlierOne`.
- **Cost:** One new RPC per worker and attempt, and two reads of the catalog per deleted copy; not timed. A return to the first backup fetches the deleted copies again.
- **Release 0.2.0:** A model tester found that the files of an attempt under 0.2.0 stayed, because that release wrote no markers. A copy without a marker is now deleted if the location has an intact object with the SHA-256 of each of its files (`TestRestoreReclaimsTheFilesOfRelease020ThatItsLocationHas`). The tester's case passes.
- **Open:** Files from another location, and those that the worker has merged, stay. They look like the extents that were written after a restore by 0.2.0 whose end the coordinators have lost, and those are in no backup. `TestRestoreReclaimsTheSpaceOfAFailedAttemptOfRelease020` expects the failure.
