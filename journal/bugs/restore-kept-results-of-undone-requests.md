# A restore kept the results of requests that it had undone

- **Found by:** a model tester.
- **How it showed:** After a restore into the same cluster, a repeated retraction, `ALTER` and `CREATE VIEW` got 200 and did nothing. A sum was 9,100 instead of 100.
- **Cause:** The restore kept every result of the target, to protect the restored tables from a late duplicate of the `DROP`.
- **Fix:** Its last command marks the target's successes as undone, and then adds the backup's results. A repeat applies again, unless it is a drop, a purge or an unpin, which gets `conflict`.
- **Test:** `TestRequestsThatARestoreHasUndoneApplyAgainExceptRemovals`.
- **Cost:** That command scans one day of results. A `DROP` that is meant to be replayed needs a new request ID.
