# `DISCARD ALL` kept the prepared statements

- **Found by:** a model tester of SQL and the clients.
- **How it showed:** Preparing the same name afterwards failed with 42P05.
- **Cause:** It was parsed as `RESET ALL`. `DEALLOCATE ALL` also had a tag that pgJDBC does not recognize.
- **Fix:** It drops statements and portals too, and both have PostgreSQL's tags.
- **Test:** `TestPoolsCanResetPreparedStatements`.
- **Cost:** None.
