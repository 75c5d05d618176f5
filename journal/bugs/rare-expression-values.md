# Rare expressions differed from PostgreSQL

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** `string_to_array(x, NULL)`, `ARRAY[1.0] = ARRAY[1.00]`, `array_agg(DISTINCT)` of such numbers, an aggregate of an outer column, `date_part('second', ...)`, and `regexp_matches` under `DISTINCT ON`.
- **Cause:** Each has its own: a strict function, keys with a display suffix, the query level of an aggregate, one rounding instead of two, and the order of two steps.
- **Fix:** Each follows PostgreSQL, except that the aggregate is refused.
- **Test:** `TestSameAnswersAsPostgres/rare_expressions.sql`, equal_values.sql, set_returning_items.sql; `TestScripts` (ambiguous_forms.txt)
- **Costs and alternatives:** The last bit of `exp` and `power` is unchanged. PostgreSQL takes it from its C library and processor, so there is no single value to match. The manual lists the difference.
