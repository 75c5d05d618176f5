# Row selections and a driver's views were outside --memory

- **Found by:** the journal and the documents.
- **Symptom:** A filtered search per group, keyed exchange or record query held a bit per row of all its segments, 750 MB for 60 days of a worker. A driver kept up to 64 views of 8 MB each, whatever its budget.
- **Cause:** Neither was reserved or bounded in bytes.
- **Fix:** A scan keeps a selection only in reserved memory, and otherwise computes it for each use. A driver reserves a query's list of extents. Cached views take at most an eighth of the budget.
- **Tests:** `TestTheSelectedRowsOfAScanAreReserved`, `TestQueriesAreExactWithoutMemoryForTheirSelections`, `TestCachedViewsStayWithinTheirShareOfTheBudget`.
- **Failed attempt:** Requiring the memory for all selections, which refused queries that can fit.
- **Cost:** Without spare memory, each round evaluates the filter again. An evicted view is sent again.
- **Not changed:** The catalog, whose log a member cannot refuse to apply. It takes 31 MB for 60,000 extents, from the memory that a worker would give its page cache.
