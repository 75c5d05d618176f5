# A large file of few distinct records was refused as a copy of a small one

- **Found by:** a model, while it widened the search for copies.
- **Symptom:** Random files of different sizes over 5 to 1,000 distinct records were refused.
- **Cause:** The large file has most of the small one's windows and records by chance, and 10 hashes measure repetition poorly.
- **Fix:** Repetition is measured over 1,000 hashes, and a repetitive file needs more evidence. Ignoring only the repeated hashes was not enough.
- **Test:** `TestSmallAndLargeFilesThatShareRecordsByChanceAreAllLoaded` in `internal/ingest/loader`.
