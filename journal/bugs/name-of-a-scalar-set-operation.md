# A scalar subquery with a set operation was named `?column?`

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** PostgreSQL names `(SELECT 1 AS a UNION SELECT 1)` `a`.
- **Cause:** The parser represents a set operation or `VALUES` as `SELECT *`, and a star had no name.
- **Fix:** The name comes from the star's source.
- **Test:** `TestScalarSubqueryHasTheNameOfItsFirstBranch`.
- **Cost:** Those columns have other names than before.
