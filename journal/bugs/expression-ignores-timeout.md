# One call of `LIKE` or `btrim` outlived the query's timeout

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** With texts of megabytes, a coordinator gave no response and workers stayed busy. Searching such a text for a 2 MB literal, as `strpos` does, took 17 s.
- **Cause:** These calls took quadratic time, and no evaluation saw the context.
- **Fix:** A program counts its work and checks the context, also within `LIKE` and a regular expression, and while constants are folded. Trimming and searching are no longer quadratic.
- **Test:** `TestCancellationInterruptsOneCall`, `TestLongTextsTakeLinearTime`, `TestExpensiveLikePatternIsDerived`
- **Costs and alternatives:** A `LIKE` pattern of over 1 KiB or 16 underscores is a derived column, which uses no text index.
