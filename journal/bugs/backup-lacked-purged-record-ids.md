# A backup right after a purge lacked the purged record IDs

- **Found by:** the model that moved those IDs to the catalog, by reading.
- **How it showed:** After a restore, a retry with another time was stored again. One with its own time was refused as expired.
- **Cause:** A backup omits purged extents, and the leader commits their digests some seconds after the purge.
- **Fix:** A snapshot at which a window has a run in an omitted extent is not exported. The backup commits the digests, and takes another. [Purged IDs](../purged-record-ids.md#backups) has the options.
- **Test:** `TestBackupRightAfterAPurgeHasThePurgedIDsButNoPurgedExtent`, `TestBackupFailsWhileNoWorkerHasThePurgedIDs`.
- **Cost:** Such a backup starts later, by the time to move the digests. It fails after 5 minutes if no worker with a copy answers.
