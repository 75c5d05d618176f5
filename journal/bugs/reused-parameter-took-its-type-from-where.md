# A parameter that was used twice had another type than in PostgreSQL

- **Found by:** A model tester of the clients.
- **How it showed:** In `SELECT $1::date, sum(bytes) FROM t WHERE ts >= $1`, the parameter was a `timestamptz`. asyncpg converted its date in the client's zone, and the sum covered another period. Likewise, a `numeric` 1.5 became the `bigint` 1. 0.2.0 has the bug too.
- **Cause:** The first use that implies a type fixes it, and the binder visited the uses in the order in which it builds a plan. PostgreSQL analyzes `WITH`, `FROM`, the select list, `WHERE`, `HAVING`, `ORDER BY`, `GROUP BY`, `DISTINCT`, `OFFSET`, `LIMIT` and then windows. The orders also differed within aggregate calls, windows, `VALUES`, row comparisons and `IN`.
- **Fix:** `Describe` first infers the types in a pass that has PostgreSQL's order and builds no plan. It then binds the query with the final types, as the execution does. The offset of a `RANGE` frame takes the type of an integer key.
- **Tests:** `TestReusedParameterHasTheTypeOfItsFirstAnalyzedUse` and the others in `parameter_inference_test.go`. A seeded generator also compared types and rows with PostgreSQL 15 over the wire protocol. Before the fix, the parameter types differed in 852 of 3,084 valid statements. After it, neither types nor rows differ in 23,225, and 14 more are refused for unsupported features.
- **Failed attempt:** The first version of the pass missed `IN` lists that mix columns and constants, and `RANGE` offsets. The generator found both.
- **Cost:** `Describe` binds a statement with an undeclared parameter twice. A statement that was valid only in the earlier order, such as `SELECT 'x' || $1 FROM t WHERE status = $1`, is refused, as in PostgreSQL.
- **Not changed:** The HTTP API has no Describe. Each use of a parameter without a type is read there like a quoted literal.
