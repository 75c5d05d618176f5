# The receipt of a slow query could not be verified

- **Found by:** a model tester of disputes.
- **Symptom:** `receipt verify` of a query that needs over 30 s always failed, with the exit status of a mismatch.
- **Cause:** It sent no timeout, and every error exited with 1.
- **Fix:** `--timeout`, by default the maximum of an hour. A mismatch exits with 3.
- **Test:** `TestReceiptVerifyWaitsForASlowQueryAndTellsAFailureFromAMismatch`.
