# An unavailable extent just outside a query's time range failed the query

- **Found by:** a model tester of the searches.
- **How it showed:** A query for January failed with `shard_unavailable` for February's extent, which began at midnight.
- **Cause:** A driver knew the times of extents in ticks of 2^20 microseconds, rounded outward.
- **Fix:** A tick is one second, which is exact for bounds of whole seconds. For other bounds the coordinator lists the extents to skip. The list alone would have named 2,000 extents in each query for a day, and exact times would enlarge every change of a view.
- **Test:** `TestQueryNeedsExactlyTheExtentsThatOverlapItsWindow`.
- **Cost:** One more pass over the extents for a bound within a second.
