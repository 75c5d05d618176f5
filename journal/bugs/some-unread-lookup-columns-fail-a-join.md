# Partly open: some unread columns of a lookup still fail a join

- **Found by:** a model tester, in [the fix for unread columns](unread-lookup-column-fails-a-join.md). Release 0.4.0 refuses these joins too.
- **How it showed:** A join failed with `division by zero` in a column that it does not read, if the lookup is a `UNION ALL`, or the column is `sum(z) / sum(x)` of `integer` columns, or `sum(z / x)`.
- **Cause:** Only the lookup's outermost expression is deferred, not a branch of a union or an aggregate's argument. A sum was an operand of that expression only together with a cast to `numeric`, and a sum of `integer` columns has one to `bigint`.
- **Fix:** The lookup stores a sum together with any cast.
- **Open:** A union and an aggregate's argument cannot be deferred, so the lookup would have to omit the columns that no plan reads. There was no time to try that.
- **Test:** `TestJoinIgnoresAnErrorInAnUnreadQuotientOfSums`. `TestJoinIgnoresAnErrorInAnUnreadColumnOfAUnion` and `TestJoinIgnoresAnErrorInAnUnreadSum` expect the failures.
- **Cost:** None.
