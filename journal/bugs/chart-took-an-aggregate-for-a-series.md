# The chart took a second aggregate for a series

- **Found by:** a model tester of the clients, as a lead; a model reproduced it in Chromium.
- **How it showed:** A result of an hour, a key, a sum and a count had a series for each pair of key and sum. One key changed its color and offset in every hour, and more than eight pairs gave no chart.
- **Cause:** Every column but the time and the value named the series.
- **Fix:** A column that may be an aggregate names the series only if the rows of one time would otherwise be equal. A text with an alias always counts as a key, since a result does not state which columns are aggregates.
- **Test:** `TestOtherAggregatesAreNoSeriesOfTheChart`.
- **Cost:** None.
