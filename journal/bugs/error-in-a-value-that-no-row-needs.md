# A value that no row needs was an error

- **Found by:** A model tester of SQL and the clients, as a lead.
- **How it showed:** Three forms failed where PostgreSQL answers: `sum(1000 / bytes)` in a record whose `unnest` key has no element, an overflowing aggregate that the outer query does not read, and a failing subquery as the key of no rows.
- **Cause:** The workers aggregate before they expand the arrays. The plan computed every call of a subquery. The binder evaluated each key without a column.
- **Fix:** If a call can fail, a filter omits the records without elements, and an unread call gets a filter that is false. A failed subquery stays a key of the scan.
- **Test:** `TestAggregateDoesNotFailInARecordWithoutElements`, `TestCallFailsOnlyIfTheOuterQueryReadsIt`, `TestFailingSubqueryAsAKeyIsAnErrorOnlyWithARow`.
- **Cost:** That filter computes the array once more.
- **Still open:** [Aggregates of materialized subqueries](unread-aggregate-was-a-key-of-finer-groups.md).
