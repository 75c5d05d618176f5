# A restore reported too few workers on a coordinator that was not ready

- **Found by:** A model tester of the operator's tools.
- **How it showed:** The first of three coordinators had restarted with a full disk. Every `restore` failed with "a restore needs 2 workers", although three were up.
- **Cause:** The check read the local state without a barrier and discarded the read's error. Its `shard_unavailable` is not retried. A backup discarded the same error when it listed an extent's copies.
- **Fix:** The check follows a barrier. A failed read ends a backup or a restore with `catalog_unavailable`, so the client tries another coordinator.
- **Test:** `TestRestoreOnACoordinatorWithoutACatalogIsRetryable`.
- **Cost:** One barrier per restore. After an unfinished restore, the next waits up to 5 minutes for two workers instead of failing at once, since they may be restarting or [full of its files](failed-restore-filled-the-disks.md).
