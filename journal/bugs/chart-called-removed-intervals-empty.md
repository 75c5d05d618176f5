# The chart called intervals empty that the query had removed

- **Found by:** A model tester of SQL and the clients, as a lead.
- **How it showed:** The two busiest of three days gave "1 of 3 intervals are empty", although that day had records.
- **Cause:** Each interval without a row counted as empty.
- **Fix:** If the statement has a limit, `HAVING`, a join, a subquery, a set operation or `DISTINCT ON`, the chart says that the intervals "have no value in the result".
- **Test:** `TestChartDoesNotCallRemovedIntervalsEmpty`.
- **Cost:** None.
