# Batches timed out for 7 days after an upgrade

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** With 40 columns and quarantine, a `dedup=content` batch took 1.2 s instead of 0.02 s.
- **Cause:** Each new batch was parsed once per column.
- **Fix:** That of [the lost batch](new-batch-taken-for-legacy-duplicate.md).
- **Test:** `TestLegacyLookupParsesOncePerRelease`.
