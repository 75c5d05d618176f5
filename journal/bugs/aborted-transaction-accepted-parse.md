# An aborted transaction accepted Parse and Bind

- **Found by:** A model tester of SQL and the clients, as a lead.
- **How it showed:** Both succeeded, and only Execute gave 25P02. PostgreSQL refuses them.
- **Cause:** Only running a statement checked the transaction.
- **Fix:** Parse and Bind accept only `COMMIT`, `ROLLBACK` and `ROLLBACK TO`, and Describe only a statement without rows.
- **Test:** `TestAbortedTransactionPreparesOnlyItsEnd`.
- **Cost:** None.
