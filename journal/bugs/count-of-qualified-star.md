# `count(alias.*)` counted the unmatched rows of an outer join

- **Found by:** A model tester of the regressions.
- **Symptom:** A day without traffic had one customer, and `count(DISTINCT t.*)` was 1.
- **Cause:** Every star was bound as `count(*)`.
- **Fix:** The alias must exist. `DISTINCT` and the nullable side of an outer join are refused, like other rows as values, with the form to use instead.
- **Test:** `TestScripts` (ambiguous_forms.txt), `TestSameAnswersAsPostgres/invalid_queries.sql`
