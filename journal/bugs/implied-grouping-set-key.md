# An implicit cast or comparison was taken for a key of grouping sets

- **Found by:** A model tester of SQL and the clients.
- **Symptom:** `status + 1::bigint` under `GROUPING SETS ((status::bigint), (status))` was NULL in the wrong set, and `CASE x WHEN y` likewise with the key `x = y`.
- **Cause:** Keys were matched with nodes that the binder adds and that PostgreSQL lacks.
- **Fix:** If other keys cover its operands, a node is a key only where the statement spells it out. These two forms follow PostgreSQL, and any other implied match is refused.
- **Test:** `TestSameAnswersAsPostgres/grouping_set_keys.sql`
