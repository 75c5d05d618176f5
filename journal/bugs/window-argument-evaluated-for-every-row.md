# A window function evaluated its arguments for every row

- **Found by:** A model tester of SQL.
- **How it showed:** With `n` of 0 and 5, `first_value(100 / n) OVER (ORDER BY n DESC)` gave "division by zero". PostgreSQL returns 20. `last_value`, `nth_value`, `lag` and `lead` behaved alike.
- **Cause:** The arguments were projected for all rows before the function selected one.
- **Fix:** Each argument of a row is computed at its first use.
- **Test:** `TestWindowArgumentIsEvaluatedOnlyForTheReturnedRow`.
- **Cost:** None.
