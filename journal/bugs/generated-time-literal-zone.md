# A generated column read its time literals in UTC

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** In New York, the last five hours of January had February's price.
- **Cause:** The stored text is bound without a session.
- **Fix:** A new column is refused if its expression binds differently in the request's zone or at its time.
- **Test:** `TestGeneratedColumnRefusesALiteralInTheSessionZone`
- **Costs and alternatives:** Existing columns keep UTC, since their zone was never stored.
