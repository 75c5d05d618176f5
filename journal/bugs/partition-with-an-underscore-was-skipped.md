# Objects under `_batch=17/` were skipped

- **Found by:** a model tester.
- **How it showed:** A notice, exit status 0, and 100 of 200 records.
- **Cause:** The rule for hidden keys was wider than Spark's, which exempts a name with `=`.
- **Fix:** It is Spark's rule.
- **Test:** `TestOnlySegmentsBelowThePrefixHideAKey`.
- **Cost:** None.
