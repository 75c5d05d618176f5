# An unreferenced WITH query with a parameter was refused

- **Found by:** A model tester of top-k and parameters.
- **How it showed:** `WITH unused AS (SELECT json_agg(ts) FROM t WHERE status = $1) SELECT ...` was refused if `$1` was undeclared, as was a join of records there. 0.2.0 and PostgreSQL answer both.
- **Cause:** [The inference of types](reused-parameter-took-its-type-from-where.md) analyzes such a query, because its use of a parameter fixes the type for the whole statement.
- **Fix:** The inference omits the query's select items that have no parameter, and leaves the refusal of a join of records to the pass that builds the plan.
- **Test:** `TestUnreferencedWithQueryImpliesTypesDespiteUnsupportedItemsAndJoins`.
- **Cost:** None.
- **Second fix:** An unsupported expression in a condition, a key or a subquery was still refused. After such an error, the inference runs again, and skips each expression that has no untyped parameter and whose type follows from the syntax: a cast, a predicate, `count`, a condition or a key. Ignoring the error instead would skip the later uses, so a parameter could silently get another type than in PostgreSQL.
- **Its tests:** `TestUnreferencedWithQueryWithAParameterAndAnUnsupportedConditionIsDescribed`, `TestUnsupportedConditionThatRunsIsNotDescribed`, `TestParametersOfAnUnreferencedWithQueryHaveTheTypesOfPostgresOrAreRefused`.
- **Open:** The statement is still refused if an unsupported expression contains an untyped parameter, or if its own type is needed, as in `bit_or(size) = $1` (`TestParameterWhoseTypeAnUnsupportedFunctionDecidesIsDescribed`). That type is in PostgreSQL's catalog of functions, which shardstat does not have: `bit_count(x) = $1` and `sinh(x) = $1` look alike, but imply `bigint` and `double precision`.
- **Attempts:** None is recorded for the open case. There was no time for one before release 0.5.0.
