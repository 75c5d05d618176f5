# `GROUP BY` on an `unnest` item grouped by the array

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** An element had several rows, each with a part of its count. `DISTINCT ON` ignored `ORDER BY`, and a sort expression read an output instead of an input.
- **Cause:** The arrays were expanded after the whole `SELECT`.
- **Fix:** A key is expanded before the grouping, and any other item where PostgreSQL does it: before `DISTINCT ON`, unless a sort postpones it.
- **Test:** `TestSameAnswersAsPostgres/set_returning_items.sql`
- **Costs and alternatives:** The expansion runs on the coordinator, so it keeps the limit of 100,000 rows.
