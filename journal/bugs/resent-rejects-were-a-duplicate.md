# Quarantined records that were sent again were a duplicate

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** After `ADD COLUMN`, the same body without `on_error=quarantine` got 200 and stored nothing.
- **Cause:** The digest of a request omitted that option.
- **Fix:** The digest covers it.
- **Test:** `TestQuarantinedRecordsThatAreSentWithoutQuarantineAreNoDuplicate`.
- **Cost:** A retry across `ADD COLUMN` must keep its `on_error`. Otherwise it is a new batch with `dedup=content`, and gets 409 with a key or a sequence.
