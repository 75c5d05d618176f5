# A repeated key of grouping sets with a subquery differed from PostgreSQL

- **Found by:** A model tester of SQL.
- **How it showed:** Under `ROLLUP (n > (SELECT avg(n) FROM v), n)`, a `CASE` on the first key labeled a subtotal `high`, and PostgreSQL 15 `low`.
- **Cause:** PostgreSQL plans each occurrence of a subquery separately, so the repetition matches no key and is computed from `n`. Here the subquery is a constant, and the repetition matched the key.
- **Fix:** A key that contains both a subquery and another key is refused within an expression, in `HAVING`, as an argument of a window function and as a second select item.
- **Test:** `TestRepeatedKeyWithASubqueryAndAnotherKeyIsRefused`.
- **Cost:** Those forms need the key as a column of a subquery. Without the other key, the repetition still reads the key, where PostgreSQL uses an arbitrary record.
