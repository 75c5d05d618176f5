# Consecutive JSON objects on one line were refused

- **Found by:** a model tester.
- **How it showed:** A file with `{...}{...}`, as Amazon Data Firehose writes it, failed with `expected the end of the line`. With quarantine it became one reject.
- **Cause:** The format was inferred as `ndjson`, and `json` too was read as lines if the first line was valid.
- **Fix:** A file whose first object is followed by another on its line is `json`, so the line may have any length. A short, terminated line [was later excepted](objects-on-a-first-line-stalled-a-follower.md). On a later line, several valid objects are split after the line has failed as one record; any other line stays one reject.
- **Test:** `TestConsecutiveJSONObjectsOnOneLineAreInferred`, `TestFileOfConsecutiveJSONObjectsIsDividedWithoutLines`.
- **Cost:** None for valid lines.
