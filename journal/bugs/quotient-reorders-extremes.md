# `max(x / 300.0)` was below `min(x / 300.0)`

- **Found by:** A model, while it read the planner's rewrites.
- **Symptom:** For 3009999999999999999 and 3010000000000000000, the two results were swapped.
- **Cause:** The division was applied to the extreme of `x`. Its scale drops at certain dividends, so it can round below the quotient of a smaller one.
- **Fix:** Only a plan on a table still ranks by the integer. It refuses a result of at least 10^15 that agrees with such a dividend in 15 digits, and names the form that is answered.
- **Test:** `TestSameAnswersAsPostgres/rare_expressions.sql`, `TestScripts` (ambiguous_forms.txt)
- **Costs and alternatives:** Ranking every quotient would turn `percentile_disc` of `bytes / 1024.0` into a percentile of computed texts, which uses no index or summary.
