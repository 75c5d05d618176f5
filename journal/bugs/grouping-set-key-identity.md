# `ROLLUP` did not make a constant or a second name of a key NULL

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** The grand total appeared as a subtotal.
- **Cause:** Keys were compared after subqueries were inlined and constants folded.
- **Fix:** Such a `SELECT` is bound on a stand-in for each source column, and for each constant or repeated select item that is a key.
- **Test:** `TestSameAnswersAsPostgres/grouping_set_keys.sql`
- **Costs and alternatives:** A repeated constant key that is no literal, and `GROUPING` of a repeated key, are refused. PostgreSQL 15 itself ignores these keys in the same level's `ORDER BY`; shardstat sorts by them.
