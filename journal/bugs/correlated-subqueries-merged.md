# Two correlated subqueries that begin alike had one value

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** Cost equaled revenue.
- **Cause:** `Node.Equal` compares the name of a callback, which was its first 80 characters.
- **Fix:** The name is the whole text, together with the `WITH` queries in scope.
- **Test:** `TestSameAnswersAsPostgres/subquery_identity.sql`
- **Costs and alternatives:** Comparing pointers would refuse a subquery that `GROUP BY` repeats.
