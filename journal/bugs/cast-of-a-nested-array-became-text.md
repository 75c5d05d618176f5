# A cast of a nested array turned its rows into texts

- **Found by:** A model tester of SQL.
- **How it showed:** `customer = ANY (ARRAY[ARRAY['a', 'b'], ARRAY['c', 'd']]::text[])` counted no record. PostgreSQL counts those of all four customers, and 0.2.0 refused it.
- **Cause:** The [cast of each element](array-literal-escaped-the-zone-check.md) made an inner array the text `{a,b}` before the check of dimensions. It also changed existing generated columns whose elements differ in type, as in `ARRAY['01', n]::text[]`, whose stored values then replaced that expression in a query.
- **Fix:** An element that is an array is refused. A generated column of an earlier release still converts such elements to their common type first, so it keeps its values and no longer equals the expression of a query.
- **Test:** `TestCastOfANestedArrayIsRefused`, `TestOutdatedGeneratedColumnCastsAnArrayThroughItsCommonType`.
- **Cost:** A query must name such a column to use its indexes.
