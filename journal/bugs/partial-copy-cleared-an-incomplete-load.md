# A partial copy cleared an incomplete load

- **Found by:** a model tester of the loader.
- **Symptom:** Loading half of a failed file marked the failed load as complete.
- **Cause:** Any similar file took over or dismissed a load without records.
- **Fix:** The file must have all but one of that load's sampled records, or its name and most of them.
- **Test:** `TestPartOfAFailedFileLeavesItIncomplete` in `internal/ingest/loader`.
