# A failing subquery under a false `CASE` is an error

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** PostgreSQL answers such a query.
- **Cause:** Subqueries run while the statement is bound.
- **Fix:** One that a constant condition excludes does not run. If a value makes another one fail, it becomes an expression that repeats the error for each row that evaluates it. An outage, a timeout or an exceeded limit still fails the statement at once, so no answer depends on one.
- **Test:** `TestSubqueryOfAnUnreachableBranchDoesNotRun`, `TestSubqueryThatNoRowReachesIsNoError`, `TestSubqueryThatARowReachesIsAnError`, `TestOutageInASubqueryIsNotDeferred`, `TestSameAnswersOnFailingSubqueries`, `TestFailingSubqueryAfterAllIsNoErrorWithoutARow`
- **Costs:** The outer query starts before such an error is reported. Where the plan needs the value itself, as in `LIMIT`, the error is still immediate. A row that evaluates `ANY` or `ALL` needs the whole subquery, whereas PostgreSQL may stop before the failing value.
