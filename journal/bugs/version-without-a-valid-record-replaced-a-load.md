# A version whose records were all quarantined replaced the stored one

- **Found by:** a model tester.
- **How it showed:** With `--replace` and quarantine, an object that was overwritten with an error message turned 100 rows into 0.
- **Cause:** Only a version without any record counted as empty.
- **Fix:** No swap commits unless the replacement has a row, for files too.
- **Test:** `TestScenarios/bad_version`
- **Cost:** None.
