# A generated column was computed before its guard

- **Found by:** A model, while it read the planner's rewrites.
- **Symptom:** `sum(100 / n) ... WHERE NOT (n = 0 OR 100 / n > 5)` failed with a division by zero once a column for `100 / n` had been added.
- **Cause:** A translation that was abandoned left the column early among the derived ones, and the aggregate reused it.
- **Fix:** An abandoned translation leaves the plan unchanged.
- **Test:** `TestGeneratedColumnIsNotComputedBeforeItsGuard`
