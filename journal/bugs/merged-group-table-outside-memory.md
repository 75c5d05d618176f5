# The driver's merged group table is outside `--memory`

- **Status:** Fixed.
- **Found by:** A model tester of the query engine.
- **Symptom:** 8 clients ran a `GROUP BY` with 12 aggregates, 95,000 groups and `LIMIT 100` on 3 workers with `--memory 256MiB`. A worker's `RssAnon` reached 372 MiB (0.2.0: 346 MiB; 10,000 groups: 137 MiB). The answers were correct, and no worker crashed. A cgroup limit was not tested.
- **Cause:** `computeMergeable` calls `operation.MergeAggregates` and `Table.ListRows`, which reserve nothing. Only `mergeMemoryFactor` (3) times the encoded partial results is reserved, but an `aggregate.State` has 64 bytes however short its encoding is, and `ListRows` adds a cell per state. `aggregateOperator.Merge` on inner nodes has the same code (read, not measured).
- **Test:** `TestMergedGroupTableStaysWithinTheMemoryOfTheDriver`.
- **Attempt, not kept:** `computeMergeable` reserved groups x aggregates x (state + cell), for the largest partial result before the merge and for the other groups after it, until `ListRows` had returned. `too_large` then selects the keyed exchange. The existing tests of the driver passed, and the test above reported the bug as gone.
  - It refused a query that is answered without it. With `--memory 256MiB` on 3 workers, `lag(x) OVER (ORDER BY url)`, where `x` adds 9 aggregates of a subquery that has 12, got `too_large` for 45,000 to 54,000 groups (6 of 6 runs, and 2 of 2 in an earlier comparison). The keyed exchange did not answer it instead.
  - It did not always keep the limit. The peak of the 8 clients fell from 342 MiB to 253 and 267 MiB, with 13 and 10 of 40 queries answered instead of 13; the others got `overloaded`. With 64MiB, 45,000 groups and 4 aggregates, it fell from 103 to 58 MiB.
  - 15 other query shapes had the same statuses and rows with and without it, at 64MiB and 256MiB and up to 90,000 groups: plain results, limits, percentiles of totals, simpler window functions, medians, modes and `ROLLUP`.
- **Fix:** `aggregate.MergeMemory` reserves the table and its rows in steps. A table above the limit of one reservation first takes all the memory of queries, and is then charged for up to as much again,
  at the expense of the page cache. So the query that the attempt refused is still answered, but alone. Only a table above twice the limit gets `too_large`, and goes to the keyed exchange.
