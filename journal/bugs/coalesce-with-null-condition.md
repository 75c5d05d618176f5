# `WHERE coalesce(flag, NULL)` matched nothing

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** The count was 0. `greatest` and `least` were affected too.
- **Cause:** `translateTest` took every call with a NULL constant for `IN`.
- **Fix:** It checks the operator.
- **Test:** `TestSameAnswersAsPostgres/predicates.sql`
