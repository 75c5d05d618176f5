# Quarantined records that were sent again were a duplicate

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** After `ADD COLUMN`, the same body without `on_error=quarantine` got 200 and stored nothing.
- **Cause:** The digest of a request omitted that option.
- **Fix:** Such a request is [stored or refused](retry-with-another-on-error.md).
- **Test:** `TestQuarantinedRecordsThatAreSentWithoutQuarantineAreNoDuplicate`.
- **Failed attempt:** Adding the option to the digest made a retry with another `on_error` count twice.
