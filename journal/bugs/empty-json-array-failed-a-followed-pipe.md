# An empty JSON array failed a followed pipe

- **Found by:** a model tester of the loader.
- **How it showed:** `printf '[]' | ingest --follow -` exited with 1 for an unterminated line.
- **Cause:** `readHead` returned no parser for a file without records, so the exemption of JSON did not apply.
- **Fix:** It returns the parser of such a finished file.
- **Test:** `TestFollowedPipeWithAnEmptyJSONArraySucceeds`.
