# A bounded dense_rank is refused over many groups

- **Found by:** a model tester of SQL.
- **How it showed:** `too_large` for one row on workers with 128 MiB.
- **Cause:** Verifiers apply the bound only of `row_number` and `rank`.
- **Fix:** They apply that of `dense_rank` too. A row's dense rank among some groups is at most its dense rank among all, and the kept rows include every value that precedes one of the result.
- **Test:** `TestBoundedDenseRankNeedsNoMemoryPerGroup`
- **Cost:** None.
