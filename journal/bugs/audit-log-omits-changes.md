# The audit log omitted replacements, accepted loads and removed workers

- **Found by:** the journal and the documents.
- **Symptom:** `ingest --replace`, `loads --accept` and `drain --remove` left no audit line.
- **Cause:** The first two are batches, which only a worker sees. The last was overlooked.
- **Fix:** The worker logs a batch that swaps loads or completes one without records, and the coordinator logs drains and removals. `retract --load` is one call, so it logs no spurious error.
- **Test:** `TestAuditLogHasChangesOfLoadsAndWorkers`.
