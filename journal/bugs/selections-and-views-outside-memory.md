# Row selections and a driver's views were outside --memory

- **Found by:** the journal and the documents.
- **Symptom:** A filtered search per group, keyed exchange or record query held a bit per row of all its segments, 750 MB for 60 days of a worker. A driver kept up to 64 views of 8 MB each, whatever its budget.
- **Cause:** Neither was reserved or bounded in bytes.
- **Fix:** A scan reserves each selection, and a driver a query's list of extents. Cached views take at most an eighth of the budget.
- **Tests:** `TestTheSelectedRowsOfAScanAreReserved`, `TestCachedViewsStayWithinTheirShareOfTheBudget`.
- **Cost:** A query whose selections exceed the memory for queries gets 413. An evicted view is sent again.
- **Not changed:** The catalog, whose log a member cannot refuse to apply. It takes 31 MB for 60,000 extents, from the memory that a worker would give its page cache.
