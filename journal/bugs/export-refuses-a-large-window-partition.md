# Partly open: an export refuses a window partition of over 100,000 records

- **Found by:** Two model testers of SQL and the clients.
- **How it showed:** The export of `sum(n) OVER (PARTITION BY c ORDER BY n) ... ORDER BY c` gave `too_large` for a partition of 100,001 records, and advised to use an export. A window function over a `DISTINCT ON` subquery was refused even with small partitions.
- **Cause:** A page is an ordinary query, which computes window functions on at most 100,000 records. `FindEnding` also stopped at the sort of the subquery.
- **Fix:** The export divides a partition by the further keys of its order. For each part it runs one aggregate query, and gives each page the aggregate of the earlier parts, or of the whole partition, as a `WindowCarry`. For `row_number` and `ROWS` frames, the columns that order peers divide the partition too. Peers have one result of `rank` or of another running aggregate, which is computed before they are divided. Identical records are divided by their number, with a `LIMIT` in each page. Sorts between window functions no longer end the pageable steps.
- **Test:** `TestWindowPartitionsMayExceedAPage`, `TestPeersMayExceedAPage`, `TestRowNumberWithoutAWindowOrderIsExported`. `TestSlidingFrameOfAPartitionThatExceedsAPageIsExported` expects the remaining failure.
- **Cost:** One more query for each page of a divided partition.
- **Remains:** One value cannot carry the `_value` functions, sliding frames, `dense_rank` or a sum of floats, which would be rounded twice. `ntile`, `percent_rank` and `cume_dist`, and a window in another order than the result, are refused too. The error names the cause. `row_number` without a window order numbers the records in the order of their columns, so it is refused in a result with another order (`TestUnorderedRowNumberIsExportedInAnyOrder`). Numbering them in the result's order would change the answers of stored receipts. A trial did so only in exports. They were accepted, but `row_number <= 20` then selected other records than the same query on the same snapshot, so it was discarded. Release 0.2.0 refused this form and `lag` too. There was no time to try a fix for the other functions.
- **Ruled out:** The cursor that pages groups. Its page would be the same query with a `LIMIT`, which needs all records of the partition.

## lag and lead

- **Fix:** With a constant distance of up to 100, the carry of a page has the nearest records of the other parts. They are source rows, so an argument that fails is evaluated only if a row reads it. Another distance, a condition between two window functions, and a sort on the result among identical records are still refused.
- **Test:** `TestWindowPartitionThatExceedsAPageIsExported`, `TestExportOfNeighborsEqualsTheQueryOrIsRefused`. `TestLargeExportsWithAnOffsetOrDistinctOnMatchPostgres` compares two such exports of 250,000 records with PostgreSQL 15 row by row. `TestResultThatCannotBePagedIsRefused` now has `ntile` instead of `lag`.
- **Cost:** One more query for each call and each page of a divided partition. `WindowCarry` and `WindowPaging` have a further field.
