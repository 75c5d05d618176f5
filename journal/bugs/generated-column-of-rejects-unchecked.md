# A generated column of a table of rejects was not computed

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** One quarantined record made `SELECT * FROM t_rejects` fail.
- **Cause:** The worker stored the rejects of a request without their generated columns.
- **Fix:** It computes them, and refuses the request if an expression fails.
- **Test:** `TestRejectForWhichAGeneratedColumnFailsIsRefused`.
- **Cost:** Such a reject blocks the valid records of its request too.
