# A cast that rounds or shortens a key of grouping sets was refused

- **Found by:** A model tester of SQL.
- **How it showed:** `ROLLUP (q::numeric(5, 1), q)` was unsupported for `q = round(d, 2)`, as was `y::varchar(3)` beside a `coalesce` or a grouped subquery's column without a length. 0.2.0 answered them correctly.
- **Cause:** The [check of declared modifiers](cast-to-declared-length-was-another-key.md) assumed that every function and every column of a subquery may have them.
- **Fix:** As in PostgreSQL, an ordinary function has no modifiers, and `coalesce`, `greatest` and `least` only those of all arguments. A subquery's column can only have those of a column of the table or of a cast that was bound before.
- **Test:** `TestRoundingCastOfAFunctionIsASeparateKey`, `TestCastToTheDeclaredModifiersIsNoSeparateKey`, and `grouping_set_keys.sql` of `TestSameAnswersAsPostgres`.
- **Cost:** None. `CASE`, `nullif` and an array element beside their cast are still refused.
