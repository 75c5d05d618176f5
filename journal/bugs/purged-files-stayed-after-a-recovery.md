# Purged files stayed on a worker after a recovery

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After a change of the coordinators, a worker that was down during a purge kept the files for good.
- **Cause:** A recovery protected every older extent ID, not only those that lost commands can have issued.
- **Fix:** The catalog records which of those IDs it has issued, and tells a worker that [offers](recovery-ignored-moved-copies.md) a deleted one to remove it.
  A recovery under an earlier release left no such record, so the catalog adds one for each older extent that it deletes.
- **Tests:** `TestAfterARecoveryWorkersDeletePurgedExtentsAndKeepLostOnes`, `TestOfferDeletesOnlyExtentsThatCatalogHasIssued`, `TestExtentFromBeforeARecoveryOfAnEarlierReleaseIsObsoleteAfterItsPurge`.
- **Still open:** an extent that the earlier release has also deleted (`TestDeletedExtentIsObsoleteAfterARecoveryOfAnEarlierRelease`). No safe fix exists. That recovery overwrote the next extent ID, and a deletion
  recorded no ID. So the catalog is the same whether the extent was deleted or a lost command opened it, and in the second case the files are the only copies of acknowledged batches.
