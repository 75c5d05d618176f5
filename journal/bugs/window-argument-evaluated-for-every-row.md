# Open: a window function evaluates its arguments for every row

- **Found by:** A model tester of SQL.
- **How it showed:** With `n` of 0 and 5, `first_value(100 / n) OVER (ORDER BY n DESC)` gave "division by zero". PostgreSQL returns 20. `last_value`, `nth_value`, `lag` and `lead` behave alike.
- **Cause:** The arguments are projected for all rows before the function selects one.
- **Fix:** None was tried: it needs a deferred error for each cell. The result is an error, never a wrong value, and `nullif(n, 0)` avoids it.
- **Test:** `TestWindowArgumentIsEvaluatedOnlyForTheReturnedRow` expects the failure.
- **Cost:** None.
