# Several objects on the first line made a truncated line stall a follower

- **Found by:** a model tester, in [the fix for consecutive objects](consecutive-json-objects-were-refused.md), before its release.
- **How it showed:** With quarantine, a follower of an NDJSON file that began with `{...}{...}` stored nothing after a truncated line, and printed no warning.
- **Cause:** The file was inferred as `json`, where a line terminator ends no record.
- **Fix:** A first line that is terminated and fits into a record keeps the file `ndjson`, which splits such lines too. A follower infers from terminated lines only, so its format is stable. A shape that ends records both at objects and at lines was not built: it would move the record ends of files that 0.4.0 has loaded.
- **Test:** `TestTruncatedLineAfterAFirstLineOfSeveralObjectsIsOneReject`, `TestFirstLineOfObjectsAboveTheRecordLimitIsInferredAsJSON`; open: `TestFirstLineOfSeveralObjectsKeepsItsFirstRecordWhenItIsTerminated`
- **Cost:** A file that is loaded while that line is unterminated needs `--replace` once it is terminated. After a short first line, a line above 1 MiB needs `--format json`.
- **Attempts:** There was no time to try a fix for the open case before release 0.5.0.
