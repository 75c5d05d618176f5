# `NOT IN ((SELECT ...))` selected nothing for an empty subquery

- **Found by:** A model tester of the regressions.
- **Symptom:** The count was 0.
- **Cause:** The subquery was parsed as a scalar in a list of one value.
- **Fix:** After `IN`, `ANY` and `ALL`, a subquery may have any number of parentheses.
- **Test:** `TestSameAnswersAsPostgres/subquery_identity.sql`
- **Costs and alternatives:** `= ANY ((SELECT array_agg(x)))` now needs a cast, as in PostgreSQL.
