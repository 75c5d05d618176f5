# The next file with the same banner erased a gap

- **Found by:** a model tester of the loader.
- **Symptom:** The gap of an edited file disappeared at the next rotation.
- **Cause:** A gap had only the first line's fingerprint, so the next file continued it.
- **Fix:** The gap stores the file's sample, and only a file with those records clears it.
- **Test:** `TestGapOutlastsTheNextFileWithTheSameBanner` in `internal/ingest/loader`.
