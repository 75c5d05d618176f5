# Running workers did not rejoin a catalog with a lower revision

- **Found by:** A model tester of the operator's tools.
- **How it showed:** A coordinator ran on its empty catalog from before a restore, and then on its current one. The workers stayed down until they restarted. If the empty catalog had an earlier restore, restarted workers also quarantined both copies of every restored extent.
- **Cause:** The empty catalog gave them a revision above the current one's, which took itself for a lagging member. It also had them compare their markers with its own restore, of which it had no extent left.
- **Fix:** If a heartbeat's registration is still above the catalog's revision after a barrier, the worker registers again. A catalog that has recorded a lost restore has no marker checked until its next restore.
- **Tests:** `TestRunningWorkersRejoinACatalogWithALowerRevision`, `TestEmptyCatalogWithAnEarlierImportDoesNotQuarantineTheCopiesOfALostImport`.
- **Cost:** One more local read per heartbeat, and a barrier for a heartbeat that would have been refused.
