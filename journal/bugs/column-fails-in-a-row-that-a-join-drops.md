# A column failed in a row that a join drops

- **Found by:** The model that fixed [unread columns](unread-column-of-a-materialized-subquery.md).
- **How it showed:** `1 / n` in a joined subquery gave "division by zero" although the join dropped the row with 0. Between two nested `unnest` calls, a `CASE` that a subquery decides made an unread column fail.
- **Cause:** Each side was computed whole before the join. The second run identified a cell by its position in the inner result, which constant folding shifts.
- **Fix:** In the second run, a side returns the cells that a failing column reads, and the column is computed from the joined rows. A cell is identified by the inner column that it copies. A statement without an error runs as before.
- **Test:** `TestColumnOfAJoinedSubqueryIsComputedOnlyForJoinedRows`, `TestUnreadColumnBetweenNestedExpansionsIsNotEvaluated`.
- **Cost:** The joined rows of the second run are wider. As in PostgreSQL, a key of the join and the argument of an aggregate are still computed for all rows.
