# A nested EXISTS was refused beside an unread failing column

- **Found by:** a model tester, in [the fix for unread columns](unread-lookup-column-fails-a-join.md). Release 0.4.0 refuses the query with `division by zero`.
- **How it showed:** A join with an unread column `z / x` and [an `EXISTS` over a list inside another](nested-exists-over-values-was-refused.md) got `a system function is not supported in a query that reads a table`. Each half alone was answered.
- **Cause:** The two retries did not compose. `bindAndRun` read the avoidable errors of the first binder, which had stopped at the lookup, and its second binder computed every column again.
- **Fix:** Both binders fall back to the passes without unread columns. Those inherit the error to avoid, and return the errors that they could avoid.
- **Test:** `TestNestedExistsIsAnsweredBesideAFailingLookupColumn`.
- **Cost:** Only a statement that needs both retries is bound more often.
