# Some unread columns of a lookup still fail a join

- **Found by:** a model tester, in [the fix for unread columns](unread-lookup-column-fails-a-join.md). Release 0.4.0 refuses these joins too.
- **How it showed:** A join failed with `division by zero` in a column that it does not read, if the lookup is a `UNION ALL`, or the column is `sum(z) / sum(x)` of `integer` columns, or `sum(z / x)`.
  With a plain `z / x` and [an `EXISTS` over a list inside another](nested-exists-over-values-was-refused.md), the error was `a system function is not supported in a query that reads a table`.
- **Cause:** Only the lookup's outermost expression is deferred, not a branch of a union or an aggregate's argument. `isDeferrable` also excludes a `WideInteger` other than a sum that is cast to `numeric`, so the same quotient of `bigint` columns is answered.
  The retry for unread columns and that for a nested `EXISTS` do not compose: `bindAndRun` reads the avoidable errors of the first binder, which has stopped at the lookup. These causes were read from the code.
- **Fix:** None was attempted.
- **Test:** `TestJoinIgnoresAnErrorInAnUnreadColumnOfAUnion`, `TestJoinIgnoresAnErrorInAnUnreadSum` and `TestNestedExistsIsAnsweredBesideAFailingLookupColumn` expect the failures.
- **Cost:** None.
