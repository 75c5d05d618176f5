# The chart had wrong labels for series, gaps and small values

- **Found by:** A model tester of SQL and the console.
- **How it showed:** With `mode(object_id) AS top_object`, the modes named the series instead of the key. An interval whose value was NULL was called empty. A maximum below 0.0005 was "0".
- **Cause:** A text aggregate was recognized only by its default name. Rows with NULL were dropped before the gaps were described. The maximum had three decimal places.
- **Fix:** The aliases of select items with such an aggregate are read from the statement, and those columns are omitted first. An interval with NULL has "no value in the result". A maximum below 1 has three significant digits.
- **Test:** `TestOtherAggregatesAreNoSeriesOfTheChart`, `TestChartLabelsNullsAndSmallValues`.
- **Cost:** None.
