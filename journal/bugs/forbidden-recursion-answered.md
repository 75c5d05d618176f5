# Queries that PostgreSQL forbids were answered

- **Found by:** A model, while it read the planner's rewrites.
- **Symptom:** A recursive query could refer to itself twice, or under an aggregate, a subquery, an outer join or `EXCEPT`. So could a frame offset be NULL, `array_agg(DISTINCT x)` be ordered by `y`, and `GROUP BY 1 / 0` succeed.
- **Cause:** Nothing checked them.
- **Fix:** Each is an error. So is a reference to a later query of `WITH RECURSIVE`, which read the table of that name.
- **Test:** `TestSameAnswersAsPostgres/invalid_queries.sql`, value_errors.sql; `TestScripts` (ambiguous_forms.txt)
