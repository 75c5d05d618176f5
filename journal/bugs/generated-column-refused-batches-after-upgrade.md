# After the upgrade, a generated column refused every batch

- **Found by:** A model tester of disputes.
- **How it showed:** Records that 0.2.0 had stored got 400 for `url SIMILAR TO '%\"id\":\"%\"%'` and for `substring(url FROM '^/.*?/(\d*)')::bigint`. If `ALTER TABLE` had added the column, queries on a pin failed too.
- **Cause:** The corrected functions refuse the first pattern, and match an empty text for the second.
- **Fix:** The column [keeps its evaluator version](generated-column-mixed-two-evaluators.md).
- **Test:** `TestGeneratedColumnKeepsItsEvaluatorVersion`.
