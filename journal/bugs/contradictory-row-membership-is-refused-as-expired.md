# A contradictory row membership was refused as expired

- **Found by:** a model tester, in a comparison with PostgreSQL.
- **How it showed:** On a table with expired records, a subquery with `LIMIT` had the condition `ts IS NULL OR ts > '...'` and a `(y, k, y) IN (SELECT ...)` that no row can satisfy. With a time bound in the outer query, it got 410. Release 0.4.0 answered it.
- **Cause:** The planner folded only the tests of one column within one conjunction. Since `040b8ba3` reorders the fields of a membership, the two tests of `y` were on different levels of the condition.
- **Fix:** The planner compares each test of intervals with those of the enclosing conjunctions. A filter whose alternatives all have two disjoint ones is false.
  Keeping the written order for a repeated field was not built: the result would still depend on that order.
- **Test:** `TestContradictoryRowMembershipReadsNoExpiredData`. `TestContradictoryPredicateMatchesNoRow` evaluates each generated predicate that counts as a contradiction on all rows.
- **Cost:** One walk of the filter for each plan, which ends at the first possible alternative of each `OR`. It was not timed.
