# `--replace` retracted a load that the file only overlapped

- **Found by:** a model tester of the loader.
- **Symptom:** February's log shared 20% of January's records, and replaced all of January.
- **Cause:** The two common windows that justify a refusal also justified a replacement.
- **Fix:** The file must begin like the load, have nearly all of its sample, be a large subset of it, or have its name and most of its records. Cost: a heavily edited copy with another name and beginning needs a retraction.
- **Test:** `TestReplaceKeepsALoadThatTheFileOnlyOverlaps` in `internal/ingest/loader`.
