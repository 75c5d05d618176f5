# A cast to a greater length read another key of grouping sets than in PostgreSQL

- **Found by:** A model tester of SQL.
- **How it showed:** With `z varchar(3)`, `GROUP BY ROLLUP (z, z::varchar(7)) HAVING z::varchar(7) = 'ab'` returned one row, and PostgreSQL 15 two. A second cast of a `numeric` to a greater precision differed too.
- **Cause:** PostgreSQL's planner reduces a widening cast to a relabeling and merges it with the next one, so the expression reads the key `z`. The [check of declared modifiers](cast-to-declared-length-was-another-key.md) knew only equal ones.
- **Fix:** An expression is refused if it reads other keys once those casts are merged. A select item or a sort key that is a whole key is still answered.
- **Test:** `TestExpressionWhoseKeyDependsOnAWideningCastIsRefused`.
- **Cost:** The check assumes that every function converts a `varchar` to `text`, so `concat` or `greatest` of such a key is refused too, as is a cast of it to a shorter length.
