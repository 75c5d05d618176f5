# A call on a subquery's constant column failed without a row

- **Found by:** A model tester of SQL.
- **How it showed:** `SELECT 100 / x FROM (SELECT 0 AS x, count(*) FROM t GROUP BY c) q` failed although the subquery was empty, or a `CASE` excluded the call. So did `DISTINCT`, `ORDER BY`, `LIMIT` and windows. PostgreSQL 15 answers.
- **Cause:** A subquery's columns are substituted into the outer query, so `checkPlannable` took the call for a written `100 / 0`.
- **Fix:** Such a call becomes an error that only a row's evaluation reports, as a failed subquery does. The column stays a constant, so conditions on it still use indexes. A key of grouping sets needs the same step again, because it sees the constant only after its stand-ins are resolved.
- **Test:** `TestCallOnAConstantColumnFailsOnlyForASelectedRow`.
- **Cost:** PostgreSQL moves some conditions of `WHERE` into the subquery, and then fails without a row. shardstat now answers those, which the list of differences names.
