# A concatenation with a loaded file was counted twice

- **Found by:** a model tester of the loader.
- **Symptom:** A week's log was stored although its last day was loaded.
- **Cause:** The new file searched only for its 10 smallest hashes and those of its prefixes.
- **Fix:** It searches for its 1,000 smallest record and window hashes, which cover a part of 1%. Cost: up to seven searches of 400 tags for a new file, instead of one.
- **Test:** `TestConcatenationWithALoadedPartIsRefused` in `internal/ingest/loader`.
