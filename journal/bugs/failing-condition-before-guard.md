# A condition that can fail ran before its guard

- **Found by:** A model tester of SQL and the clients.
- **Symptom:** `bytes / (finished - started) > 5 AND finished <> started` failed for a record that it does not select.
- **Cause:** Only tests of a stored column against constants moved first.
- **Fix:** All conditions that cannot fail come first, in a scan and in later steps.
- **Test:** `TestSameAnswersAsPostgres/guarded_conditions.sql`
