# Not fixed: a contradictory row membership is refused as expired

- **Found by:** a model tester, in a comparison with PostgreSQL.
- **How it showed:** On a table with expired records, a subquery with `LIMIT` had the condition `ts IS NULL OR ts > '...'` and a `(y, k, y) IN (SELECT ...)` that no row can satisfy. With a time bound in the outer query, it gets 410. Release 0.4.0 answered it.
- **Cause:** Probably `040b8ba3`, which reorders the fields of a membership, so that this contradiction is no longer folded to false. Release 0.4.0 also refuses the query if its condition can be true.
- **Fix:** None was attempted. The refusal names the bound to add, and the answer that it replaces is always empty.
- **Test:** `TestContradictoryRowMembershipReadsNoExpiredData` expects the failure.
