# A driver used the top-k bounds of a table from before a restore

- **Found by:** a model that was fixing [the leftovers of a failed restore](failed-restore-left-foreign-copies.md), as a lead.
- **How it showed:** A table was queried, dropped and purged, and the backup of another cluster with the same table and extent IDs was restored. The next `mode` had `cached: true`. On real processes that search fell back to a full one; in the test it returned a wrong key.
- **Cause:** A driver reuses the bounds of a search if each extent, by its ID, has at least the batches that it had.
- **Fix:** A manifest names the cluster's last restore, which is part of the cache key.
- **Test:** `TestBoundsFromBeforeARestoreAreNotReused`.
- **Cost:** Ten bytes per query in a restored cluster.
