# `1 day` and `24 hours` did not tie under `ORDER BY ... LIMIT`

- **Found by:** A model tester of SQL and the clients.
- **Symptom:** The second sort key was ignored.
- **Cause:** That of [equal intervals in separate groups](equal-intervals-in-separate-groups.md).
- **Fix:** The scan sorts by a normalized key.
- **Test:** `TestSameAnswersAsPostgres/equal_values.sql`
