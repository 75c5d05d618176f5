# A prepared statement's rows were decoded with their old types

- **Found by:** a model tester of the clients.
- **How it showed:** After a table was created again with a `double precision` column, pgJDBC read 1500 as 4.65e18.
- **Cause:** Columns were compared only if the client had described the statement, and only by type.
- **Fix:** A statement keeps the names and types of its first description or execution.
- **Test:** `TestPreparedStatementKeepsItsColumns`.
- **Cost:** None.
