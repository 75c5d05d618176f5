# Consecutive JSON objects on one line were refused

- **Found by:** a model tester.
- **How it showed:** A file with `{...}{...}`, as Amazon Data Firehose writes it, failed with `expected the end of the line`. With quarantine it became one reject.
- **Cause:** The format was inferred as `ndjson`, and `json` too was read as lines if the first line was valid.
- **Fix:** A file whose first object is followed by another on its line is `json`, so the line may have any length. Only those first bytes decide, because the shape must not change when the file grows. On a later line, several valid objects are split after the line has failed as one record; any other line stays one reject.
- **Test:** `TestConsecutiveJSONObjectsOnOneLineAreInferred`, `TestFileOfConsecutiveJSONObjectsIsDividedWithoutLines`.
- **Cost:** None for valid lines. If an earlier release has quarantined such a first line and stored later ones, loading the file again asks for `--replace`.
