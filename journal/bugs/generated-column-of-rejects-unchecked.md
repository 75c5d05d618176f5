# A generated column of a table of rejects was not computed

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** One quarantined record made `SELECT * FROM t_rejects` fail.
- **Cause:** The worker stored the rejects of a request without their generated columns.
- **Fix:** It computes them. At first it refused the request if an expression failed, so one bad line blocked the valid records of its batch. Such a value is now NULL, also for the rejects of a loader, because a reject cannot be quarantined again.
- **Test:** `TestRejectForWhichAGeneratedColumnFailsIsStored`, `TestGeneratedColumnOfTheRejectsIsNullWhereItFails`.
- **Cost:** None.
