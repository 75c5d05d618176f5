# The driver's merged group table is outside `--memory`

- **Status:** Open.
- **Found by:** A model tester of the query engine.
- **Symptom:** 8 clients ran a `GROUP BY` with 12 aggregates, 95,000 groups and `LIMIT 100` on 3 workers with `--memory 256MiB`. A worker's `RssAnon` reached 372 MiB (0.2.0: 346 MiB; 10,000 groups: 137 MiB). The answers were correct, and no worker crashed. A cgroup limit was not tested.
- **Cause:** `computeMergeable` calls `operation.MergeAggregates` and `Table.ListRows`, which reserve nothing. Only `mergeMemoryFactor` (3) times the encoded partial results is reserved, but an `aggregate.State` has 64 bytes however short its encoding is, and `ListRows` adds a cell per state. `aggregateOperator.Merge` on inner nodes has the same code (read, not measured).
- **Test:** `TestMergedGroupTableStaysWithinTheMemoryOfTheDriver` expects the failure.
