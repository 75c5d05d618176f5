# A negated key of grouping sets differed from PostgreSQL

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** Under `GROUP BY status, ROLLUP (status = 200)`, `NOT (status = 200)` was NULL in the subtotals. PostgreSQL 15 computes it from `status`.
- **Cause:** PostgreSQL's planner simplifies `NOT`, nested `AND` and `OR`, and comparisons with `true` and `false` before it matches keys.
- **Fix:** An expression is refused if that simplification changes which keys it reads, and some set lacks one of them. Of 8,000 generated statements, 933 with another value are now refused, and none differs.
- **Regression:** At first, it also refused `ROLLUP ((status, status >= 400))`, where both readings are equal. Keys that are in the same sets, and NULL for NULL columns, are now exempt (`TestNegatedKeyInTheSetsOfItsOperandIsAnswered`).
- **Test:** `TestLogicThatDecidesTheKeyOfGroupingSetsIsRefused`.
- **Cost:** 7 of those statements had PostgreSQL's answer and are now refused (`TestLogicWithEqualValuesForBothKeysIsAnswered`). Answering them needs a proof that both readings are equal. Without the other key, the result stays NULL, where PostgreSQL uses an arbitrary record.
