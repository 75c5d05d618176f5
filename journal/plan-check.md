# The check of plans

## The problem

Model testers found six wrong answers of the planner in release 0.4.0. About 87,000 generated queries had found one of them. The others needed a view over a joined sum,
over 100,000 rows, or a group that exceeds a worker's memory, and the generated queries ran only the plans of a few thousand records.

## The design

Package `choice` marks 35 points: 18 rewrites and strategies that a test can forbid, 12 that it can force, and 5 sizes that it can reduce. `TestEveryPlanGivesTheSameAnswer`
runs each generated query six times on 240 records, on segments or on day files; [the manual](../docs/internals/testing.md#the-check-of-plans) lists the runs.

| Option | Why not |
|---|---|
| Large tables and small budgets on real processes | Each query would take seconds instead of 40 ms for all six runs, and a budget selects a fallback only by luck. |
| Overrides in each node's configuration, or in the plan | They would pass through the coordinator, the dispatcher, the driver and the exporter, and a field of the plan could be set from outside. A variable of the process costs one atomic load at each point. In exchange, the test runs one statement at a time. |
| Comparing plans only with each other | All plans shared the error of the nested `EXISTS`. |

The generator knows the kind of each column, and whether equal values can print differently. Where SQL leaves open which of those is returned, it normalizes the text; everywhere else the texts must be PostgreSQL's.
A tenth of the queries cut ties on purpose, and only have to give the same rows with and without the fallbacks for memory.

## Does it find the known bugs?

Each fix was reverted alone, and the generated queries ran without the written cases. The table has the number of queries up to the first failure.
Each of those queries also fails on commit dd162d72 with only the points of `choice` added, and passes with the fixes.

| Bug | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| [A sum of a joined sum is 0](bugs/sum-of-a-joined-sum-was-zero.md) | 141 | 92 | 378 |
| [`EXISTS` merges 2 and 2.0](bugs/exists-merged-equal-values.md) | 140 | 209 | 275 |
| [An export omits joined groups](bugs/export-omitted-joined-groups.md) | 799 | 397 | 136 |
| [A large group splits its partition](bugs/large-group-split-its-partition.md) | 129 | 4,854 | 891 |
| [Nested `EXISTS` share a variable](bugs/nested-exists-shared-a-variable.md) | 1,036 | 1,176 | 2,614 |
| [A sum of maximums is one maximum](bugs/sum-of-maximums-was-one-maximum.md) | none in 8,000 | 4,431 | 5,618 |

The last bug needs the representation behind the first, so that was restored too, and the failures of its new assertion were not counted.

The generator's author knew these bugs, and changed its probabilities until it found them. It contains none of their queries, but these numbers are better than those for an unknown bug would be.

| Generator | Result |
|---|---|
| Every feature with a fixed probability | No merge of two groupings across a join in 400 queries. |
| A random weight for each feature in each query, and columns that prefer the results of the previous stage | Still no such merge in 1,500 queries, and neither bug of `EXISTS`. A rewrite needs about ten things to hold at once, most of them the absence of a feature. |
| A plain chain of unique joins and groupings by default, with each feature enabled in only some queries | All six. The sum of maximums took 873 queries on one seed, and over 7,000 on four others. |
| Also grouping by a lookup's coarser key | The table above. It was expected to find the sum of maximums ten times sooner, and gained much less. |

## What else it found

Nothing in shardstat: about 90,000 queries on the fixed planner, 24,000 of them with the final generator, gave one difference. There PostgreSQL 15 lost rows in a merge join
on a key of `ROLLUP` that a join had equated with another; PostgreSQL 18, and 15 without merge joins, agree with shardstat. The generator now materializes grouping sets.

The ordinary run has 250 queries and takes about 60 s with `-race` on a loaded machine. That is too few for the rarer bugs, so written cases keep those, and take the rare branches.
After a change of the planner, run some ten thousand.

It does not cover retention, purges, row conditions, expressions that fail, arrays as results, or the choices inside a scan or a search, and it does not check that a query has read a day file.
A purge that [swapped the sides of a join](bugs/purge-swapped-the-sides-of-a-join.md) was found by a model tester meanwhile.

## A wrong answer of the reference

`-seed 7 -first-plan-query 2127` fails, and shardstat's rows are the right ones. A view ranks `PARTITION BY version`, a numeric, and an `EXISTS` tests `version::text` on its first two rows per partition.
Both engines list the same rows for the view, none of which passes the test, yet PostgreSQL's `EXISTS` is true. That is the result of applying the test before the window, which separates 2 from 2.00. Its plan was not examined.
The generator does not yet avoid this form, which arose once in 3,000 queries.
