# Open: an export refuses a window partition of over 100,000 records

- **Found by:** a model tester of the clients, as a lead; a model reproduced it.
- **How it showed:** The export of `sum(n) OVER (PARTITION BY c ORDER BY n) ... ORDER BY c` gave `too_large` for a partition of 135,000 records, and advised to use an export. The manual named no such limit.
- **Cause:** A page is an ordinary query, which computes window functions on at most 100,000 records. `DISTINCT ON` and window functions over groups exported the same data.
- **Fix:** None. The error now names the cause, and the manual the limit.
- **Ruled out:** The cursor that pages groups. Its page would be the same query with a `LIMIT`, and that is refused too, because it needs all records of the partition.
  A fix must carry each function's state from page to page, with a first pass for the frames that look ahead. That was not attempted.
- **Test:** `TestWindowPartitionThatExceedsAPageIsExported` expects the failure.
