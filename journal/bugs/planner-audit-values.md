# Small wrong values that reading the planner found

- **Found by:** A model, while it read the planner's rewrites.
- **Symptom:** A `WITH` query read an outer column of its use. `USING` took the wrong side of 1 and 1.0, and an alias of the join showed the merged columns again. A recursive `UNION` kept 1.0 and 1.00. A mode of 1.50 was 1.5. `x[1:2][1]` was an element. `floor(x * 0)` counted as a step function, although it is NaN for both infinities.
- **Cause:** Each rewrite lacked a part of its condition; see [the rewrites](../planner-rewrites.md).
- **Fix:** Each follows PostgreSQL, except that a second subscript is refused.
- **Test:** `TestSameAnswersAsPostgres/predicates.sql`, subquery_identity.sql, equal_values.sql
