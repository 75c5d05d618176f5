# `--replace` refused a filtered copy

- **Found by:** a model tester of the loader.
- **Symptom:** A copy with 60% of the records, another name and another first record was refused under 7 of 30 sources.
- **Cause:** Ten sampled hashes estimate the share poorly.
- **Fix:** The [larger sample](replace-retracts-load-with-large-overlap.md) shows that the file adds no record, and the exact counts that it has half.
- **Test:** `TestReplaceAcceptsAFilteredCopy`
