# An unread aggregate failed in a subquery that runs while it is bound

- **Found by:** A model tester of SQL and the console.
- **How it showed:** `sum(100 / n)` gave "division by zero" although nothing read it, in a side of a join or of `UNION ALL`, and in a subquery with grouping sets or `unnest`.
- **Cause:** Those results are computed before the outer select list is known.
- **Fix:** After such an error, dry runs collect the columns that are read, and the statement runs again with NULL in the others. That run records its reads too, and is discarded if it has read an omitted column. A join with a time series, `sum(sum(x)) OVER ()` and a key of finer groups over a window function had the same error, and need no second run.
- **Failed attempt:** Identifying the input cells of `unnest` by their index. A dry run has placeholders where the real run has constants, so the indexes differed. Likewise, the separately computed modes of all grouping sets at first shared their indexes.
- **Rejected:** Dry runs for every statement, which would multiply the time of binding and change which tied records a `LIMIT` selects.
- **Test:** `TestUnreadAggregateOfAMaterializedSubqueryIsNotEvaluated`.
- **Cost:** A statement with such an error runs its subqueries twice, also if the error remains. The error remains if its columns take over 64 passes to trace.
