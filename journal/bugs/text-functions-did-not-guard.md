# A later `regexp_like` or `split_part` did not guard a cast

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** A cast failed in a record that the query does not select.
- **Cause:** These calls counted as failing even with valid constants, and `NOT (a OR b)` was one condition.
- **Fix:** Their constants are checked, and the negation is split.
- **Test:** `TestTextFunctionsGuardACast`
- **Costs:** None.
