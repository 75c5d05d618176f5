# A suspended portal outlived its transaction

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** A cursor of JDBC or asyncpg returned further rows in an aborted transaction, after `ROLLBACK TO` and after `COMMIT; BEGIN`, and a Bind replaced an open portal. PostgreSQL gives errors.
- **Cause:** Portals were closed only when no transaction was open at ReadyForQuery, and one that had run was not checked again.
- **Fix:** The end of a transaction closes every portal, and a rollback to a savepoint those opened after it. A portal returns nothing in an aborted transaction, and its name cannot be bound twice.
- **Test:** `TestSuspendedPortalEndsWithItsTransactionOrSavepoint`, `TestBindDoesNotReplaceANamedPortal`.
- **Cost:** None.
