# A default asyncpg pool exhausted the memory for SQL

- **Found by:** a model tester of SQL and the clients.
- **How it showed:** Ten connections with 100 cached statements of 2 KB got 53000 on an idle coordinator with 1 GiB.
- **Cause:** A prepared statement kept its syntax tree, reserved at up to 80 bytes per byte.
- **Fix:** It keeps only its text.
- **Test:** `TestPreparedStatementsHoldOnlyTheirText`.
- **Cost:** Each Bind parses the text again.
