# A long export gave up at a later worker failure

- **Found by:** a model tester of the clients.
- **Symptom:** An export that had resumed once ended with "unexpected EOF" when its next worker restarted over 10 s later.
- **Cause:** The retry timeout ran from the first failure. An error in the trailer had no status, so it was never retried. A coordinator also answered "no worker is up" if its only worker was the one to avoid.
- **Fix:** An attempt that wrote new bytes resets the timeout, the counts and the backoff. A trailer is classified by its code. A worker is avoided only if there is another.
- **Test:** `TestExportContinuesWhileItMakesProgress`, `TestExportReturnsToTheOnlyWorker`.
