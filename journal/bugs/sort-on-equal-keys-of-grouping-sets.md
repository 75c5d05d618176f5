# ORDER BY and DISTINCT read another of two equal keys of grouping sets than PostgreSQL

- **Found by:** A model tester of recent fixes. A model found the form without `COLLATE` while fixing it.
- **How it showed:** `SELECT x COLLATE "C", x ... GROUP BY GROUPING SETS (1, 2) ORDER BY 2 LIMIT 2` had other rows than in PostgreSQL 15. So did a sort on the second item of `SELECT x, x`.
- **Cause:** PostgreSQL sorts by the first select item that equals the sort key apart from `COLLATE`. Only window keys were checked.
- **Fix:** Such a sort key is refused. Refusing `ORDER BY 1, 2` too broke `TestCollatedKeyIsAKeyOfItsOwn`: a last key that only orders PostgreSQL's ties stays accepted.
- **Test:** `TestExpressionWhoseKeyDependsOnCollateIsRefused`, `TestSortOnARepeatedKeyOfGroupingSetsIsRefused`. Of 925 generated statements, 206 differed from PostgreSQL, and now none does.
- **Cost:** 44 of them that had PostgreSQL's rows on the test's data are refused too.

## Two columns of a subquery, and relabeling casts

- **Found by:** A model tester of SQL and clients.
- **How it showed:** The same rows differed for `(SELECT pop AS a, pop AS b FROM t)`, and for `pop` beside `pop::text`.
- **Cause:** The check looked only at repeated and collated keys.
- **Fix:** One rule replaces it. Each key, select item and sort key is simplified, resolved to the source's rows and stripped of relabeling casts. A sort key is refused if the first item with its form reads keys of other sets, or if a key with its form precedes it in a `ROLLUP`, whose order PostgreSQL reuses.
- **Failed attempt:** The first version stripped only casts between text and varchar, and did not simplify a repeated key. It answered `m::oid` beside `m`, and `c = true` twice, with other rows.
- **Test:** `TestSortOnEqualKeysOfGroupingSetsMatchesPostgresOrIsRefused`.
- **Cost:** Some sorts that PostgreSQL keeps apart are refused, such as that on `m::bigint` after the key `m`, or on the second of two equal computed columns of a subquery.
- **Still open:** PostgreSQL also equates keys by a condition of `WHERE` or `ON`, and skips a sort key that a condition equates with a constant. shardstat sorts as the query asks. `TestSortOnKeysOfGroupingSetsThatAConditionEquatesMatchesPostgresOrIsRefused` expects the failure.
- **Failed attempt:** A refusal of a sort on either of two keys that a conjunct of `WHERE` or `ON` equates. It passed that test, and was removed. Of 64 queries with such conditions, 42 differed from PostgreSQL 15 and 16, and none from PostgreSQL 18.6, which has corrected its planner. The trial refused 32 correct answers, 10 of which were also those of PostgreSQL 15, and 20 others still differed: those with a constant, or with the condition in a subquery. Covering constants would refuse the ordinary `WHERE customer = 'acme' GROUP BY ROLLUP (customer, url) ORDER BY 1, 2`.
- **Similar differences:** A model tester of SQL found three more: a sort on a literal key, `coalesce(b, 'ALL')` where the keys `a` and `b` select one column, and `c::varchar::text` beside the key `c::varchar`. shardstat has the rows of PostgreSQL 18.6 for each, so they are documented and unchanged. `TestAbsentKeyOfGroupingSetsWithAnEqualValueMatchesPostgres` expects the differences.

## Regression: equal constant columns were refused

- **Found by:** A model tester of SQL.
- **How it showed:** `ROLLUP (region, plan, customer) ORDER BY region, plan, customer` was refused if a subquery defined `region` and `plan` as equal constants or parameters.
- **Cause:** The rule above compared their values. PostgreSQL keeps such columns apart.
- **Fix:** A constant column equals only a column that repeats the same definition.
- **Test:** `TestSortOnEqualConstantColumnsOfGroupingSetsMatchesPostgres`.
