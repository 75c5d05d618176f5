# A generated column for a day made bounded queries `expired`

- **Found by:** A model tester of the dispute tools.
- **Symptom:** After `ADD COLUMN`, queries and receipts that never name the column failed.
- **Cause:** The bucket was replaced by the column before the condition was translated, so the plan had no window.
- **Fix:** Each test uses a generated column only if it is no predicate as written.
- **Test:** `TestGeneratedColumnKeepsTheWindow`
