# A parenthesized `DISTINCT ON` ignored the `ORDER BY` after it

- **Found by:** A model tester of SQL and the clients.
- **Symptom:** It returned another row of each partition. A `LIMIT` inside the parentheses likewise preceded the sort.
- **Cause:** The parser made the parentheses a subquery.
- **Fix:** As in PostgreSQL, the following clauses belong to the query inside, and repeating one is an error.
- **Test:** `TestSameAnswersAsPostgres/parenthesized_queries.sql`
