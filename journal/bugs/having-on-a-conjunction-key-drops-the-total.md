# `HAVING` on a `BETWEEN` key of `ROLLUP` drops a total that PostgreSQL keeps

- **Found by:** A model tester of SQL.
- **How it showed:** `GROUP BY ROLLUP (s BETWEEN 400 AND 499) HAVING s BETWEEN 400 AND 499` has no total row. PostgreSQL 15 returned one.
- **Cause:** A bug of PostgreSQL. It splits the condition, no longer matches the key, and reads `s` from an arbitrary record. On the same four records, it dropped the total with a hash plan and kept it with `enable_hashagg = off`.
- **Fix:** None. The key is NULL in the total, so the condition is not true. The list of differences names the form.
- **Test:** `TestHavingOnAConjunctionKeyDropsTheTotal`.
