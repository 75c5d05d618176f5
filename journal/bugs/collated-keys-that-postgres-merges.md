# Keys of grouping sets that differ in COLLATE gave other answers than PostgreSQL

- **Found by:** A model, with a generator of collated keys.
- **How it showed:** 18 of 4,000 statements differed, such as `count(*) OVER (PARTITION BY x)` under `ROLLUP (x COLLATE "C", x)`, or `lower(x)` there if a subquery has already given `x` that collation.
- **Cause:** PostgreSQL treats both keys as one when it finds the sort key of a window, and wherever `COLLATE` repeats the collation of the column.
- **Fix:** Such keys are refused as keys of a window, and if a `COLLATE` was bound before their `SELECT`. Of 20,000 statements, none differs.
- **Test:** `TestExpressionWhoseKeyDependsOnCollateIsRefused`, `TestCollatedKeysOfGroupingSetsMatchPostgresOrAreRefused`.
- **Cost:** The refusal also applies if that earlier `COLLATE` names another collation or column.
