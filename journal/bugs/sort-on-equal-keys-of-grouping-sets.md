# ORDER BY and DISTINCT read another of two equal keys of grouping sets than PostgreSQL

- **Found by:** A model tester of recent fixes. A model found the form without `COLLATE` while fixing it.
- **How it showed:** `SELECT x COLLATE "C", x ... GROUP BY GROUPING SETS (1, 2) ORDER BY 2 LIMIT 2` had other rows than in PostgreSQL 15. So did a sort on the second item of `SELECT x, x`.
- **Cause:** PostgreSQL sorts by the first select item that equals the sort key apart from `COLLATE`. Only window keys were checked.
- **Fix:** Such a sort key is refused. Refusing `ORDER BY 1, 2` too broke `TestCollatedKeyIsAKeyOfItsOwn`: a last key that only orders PostgreSQL's ties stays accepted.
- **Test:** `TestExpressionWhoseKeyDependsOnCollateIsRefused`, `TestSortOnARepeatedKeyOfGroupingSetsIsRefused`. Of 925 generated statements, 206 differed from PostgreSQL, and now none does.
- **Cost:** 44 of them that had PostgreSQL's rows on the test's data are refused too.
