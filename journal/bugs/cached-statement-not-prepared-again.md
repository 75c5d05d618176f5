# asyncpg failed every `SELECT *` after `ADD COLUMN`

- **Found by:** a model tester of the clients.
- **How it showed:** The driver kept its cached statement.
- **Cause:** Drivers prepare again only if the error names the routine `RevalidateCachedQuery`.
- **Fix:** The error names it.
- **Test:** `TestPreparedStatementKeepsItsColumns`.
- **Cost:** None.
