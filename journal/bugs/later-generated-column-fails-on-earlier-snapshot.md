# A later generated column can fail on an earlier snapshot

- **Found by:** a model that was fixing generated columns.
- **How it showed:** `sum(ratio)` on an earlier snapshot failed with a division by zero.
- **Cause:** `ADD COLUMN` checks no retracted or purged record.
- **Fix:** Not attempted.
- **Test:** `TestLaterGeneratedColumnDoesNotFailOnAnEarlierSnapshot` expects the failure.
- **Cost:** None.
