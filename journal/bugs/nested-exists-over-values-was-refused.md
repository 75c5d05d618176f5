# An EXISTS over VALUES inside a correlated EXISTS was refused

- **Found by:** a model tester.
- **How it showed:** The error was `a system function is not supported in a query that reads a table`. With a table in place of `VALUES`, the statement was answered.
- **Cause:** The condition of a correlated `EXISTS` was bound as if the coordinator evaluated it, so the inner subquery became a callback, which no plan can hold.
- **Fix:** If both the outer query and the `EXISTS` read a table, the inner `EXISTS` becomes a lookup too. If only one of them does, a callback may work and accepts more forms, so the statement is first bound that way, and again with a lookup if it fails as unsupported.
- **Test:** `TestExistsOverValuesInsideACorrelatedExists`, `TestExistsOverValuesInsideAnExistsOverValues`.
- **Cost:** The statement with two lists is bound twice.
