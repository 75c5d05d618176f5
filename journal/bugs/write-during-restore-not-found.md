# A batch during a restore got 404

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The table did not exist, `SHOW TABLES` was empty, and `status` showed a healthy cluster.
- **Cause:** Only commands were checked against a running restore.
- **Fix:** Reads are conflicts too, and `status` reports the restore.
- **Test:** `TestRequestsDuringARestoreAreConflicts`.
