# A negated key of grouping sets differed from PostgreSQL

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** Under `GROUP BY status, ROLLUP (status = 200)`, `NOT (status = 200)` was NULL in the subtotals. PostgreSQL 15 computes it from `status`.
- **Cause:** PostgreSQL's planner simplifies `NOT`, nested `AND` and `OR`, and comparisons with `true` and `false` before it matches keys.
- **Fix:** An expression is refused if that simplification changes which keys it reads, and some set lacks one of them. Of 8,000 generated statements, 933 with another value are now refused, and none differs.
- **Regression:** At first, it also refused `ROLLUP ((status, status >= 400))`, where both readings are equal. Keys that are in the same sets, and NULL for NULL columns, are now exempt (`TestNegatedKeyInTheSetsOfItsOperandIsAnswered`).
- **Second exemption:** Keys of the same sets that are not NULL for NULL columns, such as `s IS NULL`, are exempt if both readings evaluate to the same constant for NULL keys (`TestLogicWithEqualValuesForBothKeysIsAnswered`). Of 20,000 statements with nested logic, 11,489 instead of 10,969 are answered, all as by PostgreSQL.
- **Third exemption:** A truth table over the columns and their comparisons proves that both readings are equal in every set (`TestLogicWithEqualValuesForKeysOfDifferentSetsIsAnswered`, `TestLogicOverKeysOfDifferentSetsMatchesPostgresOrIsRefused`). It rejects a comparison of anything but columns and constants, because an implicit cast can equal a key without reading it (`TestImplicitCastThatEqualsAKeyProvesNoEqualValues`).
- **Test:** `TestLogicThatDecidesTheKeyOfGroupingSetsIsRefused`, `TestNestedLogicOverKeysOfGroupingSetsMatchesPostgresOrIsRefused`.
- **Cost:** Some statements that had PostgreSQL's answer are still refused if a set has only one of the keys, and the expression is in `HAVING`, or has a function, arithmetic, or over six columns and comparisons (`TestLogicWithEqualValuesForComputedKeysIsAnswered`). Without the other key, the result stays NULL, where PostgreSQL uses an arbitrary record.
