# A failing subquery under a false `CASE` is an error

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** PostgreSQL answers such a query.
- **Cause:** Subqueries run while the statement is bound.
- **Fix:** One that a constant condition excludes does not run. The bug is open for a condition on rows.
- **Test:** `TestSubqueryOfAnUnreachableBranchDoesNotRun`, `TestSubqueryThatNoRowReachesIsNoError`
- **Costs:** None.
