# A prepared statement read its time literals in the zone of each execution

- **Found by:** A model tester of SQL and the clients, as a lead.
- **How it showed:** `timestamptz '2021-09-05'` was prepared in UTC and executed after `SET TIME ZONE 'America/Denver'`. shardstat gave midnight in Denver. PostgreSQL 15.18 gives midnight in UTC, and after an `ANALYZE` of the table midnight in Denver.
- **Cause:** A prepared statement kept only its text. PostgreSQL keeps the analyzed statement until something invalidates it.
- **Fix:** The statement keeps the zone of Parse, and the binder reads quoted literals in it. Parameters, casts and functions use the current zone. The receipt stores both zones, and its replay uses them. Of 1,540 generated combinations of statement and zones, 428 had another value than PostgreSQL's before, and none after.
- **Failed attempt:** Refusing Bind with the error that makes drivers prepare a statement again. With its default options, pgx caches every statement and returned that error to the application for an ordinary query after `SET TIME ZONE`.
- **Test:** `TestPreparedLiteralKeepsTheTimeZoneOfParse`, `TestReceiptRepeatsTheLiteralZoneOfAPreparedStatement`.
- **Cost:** Version 2 of a receipt has one more field. A client that relied on the new zone in a cached statement gets PostgreSQL's value instead. Nothing invalidates a statement, so the value differs from PostgreSQL's after that has analyzed it again.
