# `to_char` of a double or real printed other digits

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** 1.005 gave `1.01` instead of `1.00`, and the real 1234567 gave `1,234,570`.
- **Cause:** The number was cast to `numeric` first, so it was rounded twice.
- **Fix:** Overloads for both types print the binary value with PostgreSQL's limit on digits. NaN and infinities are answered too.
- **Test:** `TestSameScalarValuesAsPostgres/number_formats`
- **Costs and alternatives:** None.
