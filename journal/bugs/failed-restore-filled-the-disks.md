# The files of a failed restore left no space for the next

- **Found by:** A model tester of the operator's tools.
- **How it showed:** The restore of the latest backup failed on a missing object. That of an earlier one, which takes 75% of the disks, then failed with "too little free space" in every attempt.
- **Cause:** Workers deleted the copies of earlier attempts only after a restore had finished.
- **Fix:** Before its first fetch on a worker, and on each full worker, an attempt has the copies of earlier attempts deleted, except those that it assigns to that worker. Each deletion passes the [fence](superseded-restore-replaced-copies.md) of a fetch, and never affects a copy of its own attempt, so a late request is harmless. A copy that no restore has fetched stays, because it may be in no backup.
- **Rejected:** To delete only the extents that the manifest lacks. Another manifest assigns the common extents to other workers, so their old copies would stay.
- **Tests:** `TestRestoreReclaimsTheSpaceOfAFailedAttempt`, `TestRepeatedRestoreReusesTheFetchedFiles`, `TestCleanupDeletesOnlyUnusedCopiesOfEarlierAttempts`, `TestLaterRestoreAwaitsADeletionOfTheEarlierOne`.
- **Cost:** One new RPC per worker and attempt, and two reads of the catalog per deleted copy; not timed. A return to the first backup fetches the deleted copies again.
- **Open:** A model tester found that the files of an attempt under 0.2.0 stay. That release wrote no markers, so they cannot be told from copies that are in no backup. `TestRestoreReclaimsTheSpaceOfAFailedAttemptOfRelease020` expects the failure.
