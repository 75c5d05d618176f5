# A result that fits the driver was refused

- **Found by:** a model tester of memory limits.
- **How it showed:** A percentile and a sum per text key, ordered by the percentile with `LIMIT 9000` or `LIMIT 12000`, got `too_large` on 3 idle workers with `--memory 64MiB`, which allows 14 MiB for a query. The refusal was false: in an instrumented build the 9,000 rows kept 1.9 MiB of heap alive, and their cells had 0.5 MiB.
- **Cause:** `reserveResult` added the result's 4.4 MiB to the 11.2 MiB that were reserved for its source rows and for finished rounds. With 12,000 rows the query failed earlier: `collectRows` applied the limit only once the rows had doubled.
- **Fix:** `reserveResult` counts the whole reservation toward the result. `collectRows` applies the limit after a growth of a quarter once the rows need half of the reservation's limit. The query is now answered with 16,000 rows.
- **Test:** `TestResultThatFitsTheDriverIsNotRefused`, which fails without either change.
- **Cost:** Rows that need over half of the driver's memory are sorted up to four times as often.
- **Limit:** Rows are still reserved with `EstimateResultBytes`, which was two to four times their heap. The query is refused with 22,000 rows, whose estimate is 11 MiB before the outputs of a slice are added.
