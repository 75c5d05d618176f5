# `--replace` can retract a load that the file largely overlaps

- **Found by:** a model tester of the loader.
- **Symptom:** A file with 70% of a load's records and many new ones replaced it under 6 of 30 sources.
- **Cause:** Nine of ten sampled hashes counted as nearly all.
- **Fix:** Still open. A file with many new records now needs all ten, which a 70% overlap has with a probability of 3%. A full fix needs a larger stored sample.
- **Test:** `TestReplaceKeepsALoadWithALargeOverlap`
