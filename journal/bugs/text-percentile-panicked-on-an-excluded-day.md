# A percentile of texts, prices or addresses panicked if its filter excluded a sealed day

- **Found by:** a model tester of day files.
- **How it showed:** `median(price)` of a customer who had started later gave `internal`, at every retry.
- **Cause:** The check of the type was in the function that plans one day, which is not called for a day whose filter is false. The next round read a bracket of texts as numbers.
- **Fix:** The type is checked before any day is planned, for single and grouped searches. The other operators read no value of such a day.
- **Test:** `TestPercentileOfTextsSkipsADayFileThatTheFilterExcludes`.
- **Cost:** None; day files never answered these percentiles.
