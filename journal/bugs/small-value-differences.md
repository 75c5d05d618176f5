# Rare forms had other values than in PostgreSQL

- **Found by:** A model tester of regressions. The wider comparison with PostgreSQL added the last two.
- **Symptom:** `'7'::interval day` was 7 seconds; the text of some large floats; `ORDER BY name COLLATE "C"` chose the output column; `FMYY`; `1 ^ 1e320`, `right(x, -2147483648)` and `pg_size_pretty('NaN')`; the text of the real 2^-12; backslashes and `SP` in a time format.
- **Cause:** Each has its own: the unit became an alias, the shortest digits may lie between two floats, `COLLATE` left no trace, and special cases were missing.
- **Fix:** Each follows PostgreSQL. A unit after a cast of anything but an integer literal is refused.
- **Test:** `TestSameAnswersAsPostgres/small_differences.sql`, `TestSameScalarValuesAsPostgres`
- **Costs and alternatives:** Printing a double from 2^53, or a real from 2^24, uses big numbers.
