# An exchange waited for the memory of its own requests

- **Found by:** a model tester of the core.
- **How it showed:** `SELECT uid, mode(url) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3` with 45,000 groups timed out on 3 idle workers with `--memory 64MiB`. 0.2.0 answered. A distinct count for the 12,000 leading groups or with a long `IN` list timed out too.
- **Cause:** `exchangeLeaders` added a filter with one interval per group, and the keyed exchange repeated it in up to 128 columns. A node reserves each request apart from its query. The column heads filled the memory, and their children waited for it for 10 s in a cycle that the pool cannot detect. One column suffices if its filter or its probes approach a twelfth of the memory.
- **Fix:** The driver bounds its requests. The keyed exchange adds columns only while their requests fit a budget. `exchangeLeaders` omits a restriction that exceeds it, since it ignores the other groups anyway. A round whose filter is too large for one column takes the tree, and one whose probes are too large is divided before it is sent.
- **Test:** `TestLargeFilterDoesNotExhaustTheMemoryOfAnExchange`, `TestRoundWithLargeProbesIsDividedBeforeItIsSent`.
- **Failed attempt:** Reserving a node's requests to itself in the query's session let the pool detect the cycle. On real processes, three queries that were answered without it were then refused with `overloaded` or `too_large`, so it was removed.
- **Cost:** Fewer columns or more rounds for large requests, and an exchange of all groups if many are unresolved. The tree needs more memory on the driver than the grid, so a query with a filter above 1/24 of the driver's remaining memory may be refused with `too_large`.
