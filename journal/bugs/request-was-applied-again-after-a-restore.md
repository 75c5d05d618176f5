# A completed request was applied again after a restore

- **Found by:** a model tester of the core, with a checker of client histories.
- **How it showed:** `DROP TABLE staging` with a `Shardstat-Request-Id`, then `CREATE TABLE staging`, a batch, a backup and a restore. The repeated request dropped the new table. Retractions and remembered failures were applied again too.
- **Cause:** `IsExported` omitted all results of requests, although their effects are in the backup.
- **Fix:** A backup includes the results of clients' requests. Their IDs now have the top bit clear, which the IDs of nodes never had, so registrations and opened extents of the source stay out. An import stages the results and publishes them in `FinishImport`. Otherwise an interrupted import of a later backup would suppress requests whose effects are missing, and a result of the source could answer the running restore. The target keeps its own results. Tables, batches and snapshots keep their IDs in a restore, so the results stay valid.
- **Test:** `TestImportKeepsTheResultsOfClientRequests`, and the other tests in `internal/catalog/state/import_request_test.go`.
- **Cost:** A backup grows by one record per change that a client requested in the last day. A request that completed after the backup is applied again, as its effect is gone. Restored results apply only to the same token.
