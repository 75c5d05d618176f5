# A purge deleted the files of a running export

- **Found by:** a model tester of the catalog.
- **Symptom:** An export whose records were purged meanwhile stopped after a sixth of them, with an outage error on a healthy cluster.
- **Cause:** The coordinator released the snapshot's lease once it had bound the statement, although the worker read on.
- **Fix:** The binding takes a lease of a minute, which the worker's report renews every second and its last report ends. A new leader deletes nothing for 4 s, so that the reports reach it first.
- **Test:** `TestPurgeKeepsTheExtentsOfARunningExport`, `TestExportLeaseOutlastsARestartOfTheCoordinatorsButNotItsWorker`.
- **Costs and limits:** A long export delays the deletion of all extents that were purged after its snapshot. One whose worker loses its lease can still fail, but returns no incomplete file.
