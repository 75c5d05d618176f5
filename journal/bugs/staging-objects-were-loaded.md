# A job's uncommitted output was loaded, and again after its commit

- **Found by:** a model tester.
- **How it showed:** Objects below `_temporary/` and `.spark-staging-ID/` doubled their records.
- **Cause:** Every key of the prefix was loaded.
- **Fix:** A key with a segment below the prefix that begins with `_` or `.` is skipped, with one notice for each listing whose result differs.
- **Test:** `TestScenarios/staging`, `TestOnlySegmentsBelowThePrefixHideAKey`
- **Cost:** None.
