# A subquery that started with a parenthesis was a syntax error

- **Found by:** A model that compared generated queries with PostgreSQL 15.
- **How it showed:** `x IN ((SELECT 1) UNION (SELECT 2))`, `FROM ((WITH ...) UNION ...) s` and `FROM ((SELECT ...) a JOIN ...)` were syntax errors.
- **Cause:** The parser decided by at most three tokens. Only the token after the inner parentheses tells a query from an expression or a join.
- **Fix:** One pass over the tokens finds those queries.
- **Test:** `TestSubqueryMayStartWithAParenthesizedQuery`, `TestSameAnswersAsPostgres/parenthesized_queries.sql`.
- **Cost:** A text with two consecutive opening parentheses is tokenized twice.
