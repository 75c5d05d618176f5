# When each rewrite of the planner keeps the answer

Model testers found eight statements whose meaning the planner changed. Each came from a rewrite whose condition was nowhere written down.
A model then read every rewrite. "Outside" names a case just beyond the condition; a file is in `test/postgres/testdata`, and `draw...` is a generator of that test.
Whoever adds a rewrite adds a row and such a case.

## Steps

| Rewrite | It keeps the answer if | Outside |
|---|---|---|
| A subquery's columns are inlined | Nothing later makes a column NULL. Joins and series compute their sides first, and grouping sets use stand-ins. | grouping_set_keys.sql |
| A `WITH` query is bound at each use | It sees the outer columns of its definition, and all uses break ties by the same columns. | tied_limits.sql, subquery_identity.sql |
| A filter moves before a sort, a window or a grouping | It cannot fail, and reads only group keys, or partition keys that have one key per value. It never passes a limit or a grouping without keys. | equal_values.sql, `drawPipeline` |
| Conditions are reordered | Those that can fail come last, in their written order. | guarded_conditions.sql |
| A sort before a grouping is dropped | No limit follows it, and no call collects values. | `drawPipeline` |
| A constant key is dropped | No rows still give no group, and the constant does not fail. | value_errors.sql, grouping_set_keys.sql |
| A key becomes a time bucket | The key is a strictly increasing function of the bucket's start. | `drawKey` |
| A key is normalized | The result is equal, and sorts alike, exactly where the value does. The group prints its smallest key. | equal_values.sql |
| `DISTINCT` calls, weighted modes and `unnest` keys use two groupings | Each call merges without rounding, or has its argument among the inner keys and their count as its weight. No call collects all values. | `drawEqualValues`, `drawUnnestGrouping` |
| Consecutive sorts merge | The later one's keys come first. | `drawPipeline` |
| A window is partitioned by a bucket instead of its label | The label is that of a key of the grouping, so both are equal in the same rows. | bucket_partitions.sql |
| An export omits the rank of `WITH TIES` | The filter has selected exactly the records within the bound, and no other step reads the rank. | `TestTiedRecordsAreExported` |
| `sum(total) OVER ()` becomes a subquery | No filter lies between the groups and the window, and the total is a count or a sum of integers. | rounded_totals.sql |
| Top-k | The sort key is a strictly increasing function of the total, filters only cut off the end, and windows only number the same ranking. | rounded_totals.sql |
| A limit or a `row_number` bound enters the scan | It is the first step after the filters, and its keys are normalized. | equal_values.sql |
| A series joins in the plan, and bounds the scan | It is the plain left side of a left join on one equality. | `drawSeries` |
| Equalities become the keys of a join | They cannot fail, and each operand reads one side. | predicates.sql, `drawPipeline` |
| `unnest` and `regexp_matches` become steps | A key precedes the grouping. Others follow the windows, and follow `DISTINCT ON` only under a sort that uses none of them. | set_returning_items.sql |
| A recursion reads only the last round's rows | It refers to itself once, outside aggregates, subqueries, nullable sides and differences. | invalid_queries.sql |
| Records are grouped before a join | Each call merges without rounding, or its argument becomes a key with a weight. | `TestEveryPlanGivesTheSameAnswer`, as for the next rows |
| A factor moves out of a sum | It is a finite numeric, and the other is an integer. | `TestProductWithAnInfinitePriceIsComputedForEachRecord` |
| Two groupings merge across a join | Each outer call is a plain sum of an inner sum of integers, and nothing lies between them. | `TestSumOfJoinedMaximumsAddsThem` |
| The lookup of `EXISTS` has no duplicates | Only rows with equal texts are merged. | `TestExistsOnALargeTableDistinguishesScales` |
| The sides of a join are swapped | The choice depends only on the snapshot, or a grouping hides the order. | `TestJoinExpiresIfAPurgeMayHaveChangedItsOrder` |
| Large groups are searched separately | Every group with the split keys of a large one joins it on the driver. | `largeGroupOverrides` |
| A cursor divides groups | Its order has no ties, which each page checks. | `TestCursorKeepsEveryRowOfAJoinedGroup` |
| Steps are split among verifiers, or an export's pages | Each step keeps rows with equal split keys together. | `TestSplitStepsGiveTheSameResult`, `TestPagesAddUpToTheResult` |

## Expressions

| Rewrite | It keeps the answer if | Outside |
|---|---|---|
| A test becomes intervals of a column | The function cannot fail, is NULL only for NULL, and decreases only at a zone's transition. A NULL constant decides only `IN` and `IS DISTINCT FROM`. | predicates.sql, `drawCondition` |
| A function moves out of `min`, `max`, a percentile, `count` or `IS NULL` | It does not decrease, and is NULL only for NULL. Its errors in other records are lost. A numeric quotient can decrease where its scale changes. | rare_expressions.sql, `drawExpressionAggregate` |
| A fraction is shortened to 64 bits | No `k/n` lies between the two. | percentile_quotients.sql |
| `count(alias.*)` is `count(*)` | There is no `DISTINCT`, and no outer join can omit the alias. | predicates.sql |
| A generated column replaces its expression | The test is no predicate as written, and the column is computed after its guards. | `TestGeneratedColumnKeepsTheWindow`, `TestGeneratedColumnIsNotComputedBeforeItsGuard` |
| A derived column is evaluated once per time stride, interval or step | It is constant there. For a step, equal results at both ends must imply that, also with infinities and NaN. | predicates.sql, `drawKey` |

## `Node.Equal`

It means that two nodes have the same value in every row of one relation.

| Use | That suffices if |
|---|---|
| Sharing an aggregate call, a group key, a derived or generated column, an operand of `nullif`, or an expansion | A callback's name and constant identify its function. Collecting calls are never shared, since their order is not compared. |
| Matching an expression with a key of `GROUP BY`, `DISTINCT ON` or a partition; an ambiguous output name | Always. It accepts some statements that PostgreSQL refuses as ungrouped, with the only possible value. |
| Matching a key of a grouping set | Only if the expression has no other possible value. Equal keys become NULL separately, so they are [matched as written](grouping-sets.md). |
| Recognizing a constant | The types agree. Scales are compared too, so 1.0 and 1.00 only miss a rewrite. |

## What is left

- PostgreSQL 15 is wrong itself in two places, which the tests avoid with `MATERIALIZED` and `OFFSET 0`. It drops a sort key that is constant or repeated before
  grouping sets, and it moves a test of an interval's text before a window that is partitioned by the interval.
- A constant or a subquery that fails is an error even where PostgreSQL never evaluates it, as on one side of a join whose other side is `WHERE false`.
