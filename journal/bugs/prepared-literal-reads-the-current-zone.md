# Open: a prepared statement reads its time literals in the zone of each execution

- **Found by:** A model tester of SQL and the clients, as a lead.
- **How it showed:** `timestamptz '2021-09-05'` was prepared in UTC and executed after `SET TIME ZONE 'America/Denver'`. shardstat gives midnight in Denver. PostgreSQL 15.18 gives midnight in UTC, and after an `ANALYZE` of the table midnight in Denver.
- **Cause:** A prepared statement keeps only its text. PostgreSQL keeps the analyzed statement until something invalidates it.
- **Fix:** None. The value is the one that PostgreSQL gives for a new or invalidated statement, and the receipt has its zone.
- **Failed attempt:** Refusing Bind with the error that makes drivers prepare a statement again. With its default options, pgx caches every statement and returned that error to the application for an ordinary query after `SET TIME ZONE`.
- **Rejected:** Reading the literals in one zone and the rest in another. A query and its receipt have one zone.
- **Test:** `TestPreparedLiteralKeepsTheTimeZoneOfParse` expects the failure.
