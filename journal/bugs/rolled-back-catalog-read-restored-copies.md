# Partly open: coordinators from before a restore read the restored copies

- **Found by:** A model that was fixing [the rollback of a worker](rolled-back-directory-kept-foreign-copies.md).
- **How it showed:** Two clusters from 0.1.0 had the same extent IDs. One restored the other's backup, and its coordinators then returned to earlier directories. A sum of 7 was answered as 100, whether the workers restarted or kept running. A model tester of the operator's tools found a second symptom: after a `recover` that lost a second restore, the next restart quarantined both copies of every extent.
- **Cause:** A worker compared its directory only with a restore that the catalog had, and only at its start.
- **Fix:** The catalog's import ID increases when a restore begins and ends. A worker keeps the highest that it has seen, and starts with that of its markers.
  - It refuses each query task, repair and backup with a lower ID, so nothing depends on the timing of a heartbeat.
  - A catalog with a lower ID gives it no assignment and no new extent, and makes it register again.
  - If that catalog has extents, it refuses the registration, and the worker exits with its copies intact.
  - Otherwise no ID can collide. The catalog adopts the worker's ID, and the copies stay until the next restore. So a `recover` that loses the restore of a new cluster needs no further step.
  - A replayed restore of 0.2.0 sets no ID, because members with a later checkpoint have none.
- **Tests:** `TestCatalogFromBeforeAnImportDoesNotUseTheImportedCopies`, `TestCatalogFromBeforeAnUnfinishedImportDoesNotUseItsCopies`, `TestCatalogFromBeforeAnImportDoesNotBackUpTheImportedCopies`, `TestWorkerWithoutHeartbeatsIsNoRepairSourceForACatalogFromBeforeAnImport`, `TestCatalogWithoutExtentsAdmitsTheWorkersOfALostImportAndKeepsTheirCopies`, `TestEveryLeafChecksTheImportID`.
- **Cost:** 7 bytes per request of a query between workers, and 10 per heartbeat, only in a restored cluster. The workers also exit if the restored backup was the cluster's own.
- **Rejected:** A quarantine. After a mistaken start of old coordinators, the right ones would find both copies of every extent renamed.
- **Restores by 0.2.0:** A model tester of the operator's tools lost one in a `recover`, and got the backup's answer. That release recorded a restore neither in the catalog nor on the workers. They now [compare their copies with the catalog's totals](rolled-back-directory-kept-foreign-copies.md) at each registration, and keep the result in memory. On real processes, the earlier coordinators answered a sum of 300,000 for 21,000 before, and now fail the query; the right ones then answer again. The tests are `TestCatalogFromBeforeAnImportOfRelease020DoesNotUseTheImportedCopies` and `TestRunningWorkersRefuseAndKeepTheirForeignCopiesAfterACatalogRollback`.
- **Still open:** Copies with the catalog's record count and times pass (`TestCatalogFromBeforeAnImportOfRelease020DoesNotUseCopiesWithEqualTotals`), and until its next heartbeat, a running worker answers (`TestRunningWorkerRefusesAForeignCopyBeforeItsNextHeartbeat`; see [the later fixes](outdated-catalog-destroyed-correct-copies.md)). Two records at the upgrade were considered, and not built. The catalog's ID offset can also differ without a restore, so an ordinary recovery could stop every worker. The time of each extent's last commit would make the workers refuse the right coordinators if the wrong ones ran first. Neither covers a recovery before the upgrade.
- **Attempts to fence a running worker:** Neither is kept. Those for equal totals are [recorded with the worker's rollback](rolled-back-directory-kept-foreign-copies.md).
  - **Revision:** A check of the session refused a snapshot below the worker's registration. It was run on the manifests of a simulated cluster, and not wired into queries. It accepted the first snapshot after the rollback, because restarted coordinators take their IDs from the clock. After an ordinary restart of the worker, it refused a correct earlier snapshot.
  - **Generation:** `CheckGeneration` also refused a newer generation. Three tests of `recover` passed, but a rollback leaves the generation at 0, and the import ID passes too, so the foreign batch was still read. It could cover only a `recover`, and would refuse correct queries after each one until the driver has registered.
