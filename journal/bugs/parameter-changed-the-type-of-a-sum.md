# The value of a parameter seemed to change the type of a sum

- **Found by:** A model's differential test of parameters against PostgreSQL 15.
- **How it showed:** `SELECT CASE WHEN $1 THEN sum(bytes) ELSE count(*) END` failed with `cached plan must not change result type` if the parameter was true.
- **Cause:** With the value, the expression folds to a plain sum, whose internal type differs from the described `numeric`. Clients see both as `numeric`.
- **Fix:** The comparison of result columns treats the two as equal. Rows are encoded by the types of their own result.
- **Test:** `TestParameterValueDoesNotChangeTheTypeOfASum`.
- **Cost:** None.
