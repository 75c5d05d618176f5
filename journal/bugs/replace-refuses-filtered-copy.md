# `--replace` can refuse a filtered copy

- **Found by:** a model tester of the loader.
- **Symptom:** A copy with 60% of the records, another name and another first record was refused under 7 of 30 sources.
- **Cause:** Ten sampled hashes estimate the share poorly.
- **Fix:** Still open. A lower threshold would retract loads that a file only overlaps, so a fix needs a larger stored sample.
- **Test:** `TestReplaceAcceptsAFilteredCopy`
