# A running worker joined a restored catalog without a check of its copies

- **Found by:** A model tester of the operator's tools.
- **How it showed:** Two workers were paused during a recovery that lost their registrations, and during the restore after it. They later got its extents, and quarantined them at their next start. In a test, such a worker's copy from another cluster became a replica.
- **Cause:** Only a start compared the import marker, and only the workers that the catalog had at the end of the restore deleted their leftovers.
- **Fix:** A running process that registers as a new worker deletes its leftovers too, which writes its marker.
- **Test:** `TestRunningWorkerThatTheCatalogHasLostDeletesItsLeftoversOfAnImport`.
