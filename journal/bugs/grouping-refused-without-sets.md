# GROUPING was refused with a plain GROUP BY

- **Found by:** A model tester of SQL.
- **How it showed:** `SELECT GROUPING(customer) FROM t GROUP BY customer` failed with `function grouping(text) is not supported`.
- **Cause:** Only a query with grouping sets bound the function.
- **Fix:** Its arguments are checked against the keys, and its result is 0. A plain constant did not work: `1 / GROUPING(x)` failed in a branch of `CASE` that no row takes. `GROUPING` of an outer query's column is still refused.
- **Test:** `TestGroupingIsZeroWithoutGroupingSets`.
- **Cost:** None.
