# A purge left the extents that a recovery had skipped

- **Found by:** a model tester.
- **How it showed:** After a `recover` that lost nothing, workers kept extents without an assignment. They can hold uncommitted copies of records that were then stored elsewhere.
- **Cause:** Lost commands may have committed to an extent that is empty in the recovered catalog, so its copies are kept. The catalog forgot its table.
- **Fix:** The table lists those extents. Its purge, or one whose cutoff has passed the recovery, has the workers delete them.
- **Test:** `TestPurgeReleasesTheExtentsThatARecoveryHasSkipped`. `TestAfterARecoveryWorkersDeletePurgedExtentsAndKeepLostOnes` required that such an extent of the purged table stays. It now requires that of another table, and the deletion of this one.
- **Cost:** One full list of assignments per worker at that purge. The catalog cannot know the table of an extent that a lost command opened, or that an earlier release skipped.
