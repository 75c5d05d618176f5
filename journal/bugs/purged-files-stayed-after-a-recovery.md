# Purged files stayed on a worker after a recovery

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After a change of the coordinators, a worker that was down during a purge kept the files for good.
- **Cause:** A recovery protected every older extent ID, not only those that lost commands can have issued.
- **Fix:** The catalog records which of those IDs it has issued, and tells a worker that [offers](recovery-ignored-moved-copies.md) a deleted one to remove it.
- **Test:** `TestAfterARecoveryWorkersDeletePurgedExtentsAndKeepLostOnes`.
- **Still open:** A recovery under an earlier release left no such record, so the unknown extents before it stay protected (`TestDeletedExtentIsObsoleteAfterARecoveryOfAnEarlierRelease`).
