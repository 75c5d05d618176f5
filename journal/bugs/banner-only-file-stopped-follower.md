# A follower exited on a file that had only its banner

- **Found by:** a model tester of the loader.
- **Symptom:** `"# edge access log" is not a CSV header`.
- **Cause:** Text without a record was inferred to be CSV.
- **Fix:** A file of comments that is neither named nor declared as CSV, and has no header, has no records.
- **Test:** `TestFollowerWaitsForTheFirstRecordAfterABanner`, `TestFileOfOnlyCommentsHasNoRecords`
