# An unreferenced WITH query with a parameter was refused

- **Found by:** A model tester of top-k and parameters.
- **How it showed:** `WITH unused AS (SELECT json_agg(ts) FROM t WHERE status = $1) SELECT ...` was refused if `$1` was undeclared, as was a join of records there. 0.2.0 and PostgreSQL answer both.
- **Cause:** [The inference of types](reused-parameter-took-its-type-from-where.md) analyzes such a query, because its use of a parameter fixes the type for the whole statement.
- **Fix:** The inference omits the query's select items that have no parameter, and leaves the refusal of a join of records to the pass that builds the plan.
- **Test:** `TestUnreferencedWithQueryImpliesTypesDespiteUnsupportedItemsAndJoins`.
- **Cost:** None.
- **Open:** An unsupported expression elsewhere in such a query, such as in a condition or a subquery, is still refused (`TestUnreferencedWithQueryWithAParameterAndAnUnsupportedConditionIsDescribed`). Ignoring the error was rejected without being built: the uses after it would be skipped, so a parameter could silently get another type than in PostgreSQL.
