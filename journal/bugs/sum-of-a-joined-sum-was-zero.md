# A sum over a joined subquery's sum was 0

- **Found by:** a model tester.
- **How it showed:** Records were joined with a view that has `sum(fee)` of a `bigint`. `sum` and `avg` of that column were 0 with a `FILTER`, beside a distinct count, in a top-k and in every export. `max` and percentiles panicked.
- **Cause:** Such a sum is a numeric in SQL and a 128-bit integer inside a plan. The lookup kept the second form, and the planner made a derived column of it. A scan stores only 64-bit numbers and texts, and so stored 0.
- **Fix:** A lookup holds every sum as a numeric, so no expression on records has the second form. The planner fails the query if a derived column would. Storing 128-bit integers in scans would have needed a new column type in every operator.
- **Test:** `TestScanReadsAJoinedSumAsANumeric`, `TestEveryPlanGivesTheSameAnswer`.
- **Cost:** A sum of such a column is a sum of numerics, so a ranking by it lists all groups instead of searching for the leaders.
