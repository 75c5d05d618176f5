# `--replace` retracted another file with the same banner

- **Found by:** a model tester of the loader.
- **Symptom:** A corrected `access.log.1` replaced the load of the previous day, which once had that name.
- **Cause:** An equal comment counted as an equal first record.
- **Fix:** Anchors begin at the first row, and a fingerprint counts only if a checkpoint after the banner agrees.
- **Test:** `TestReplaceKeepsAnotherFileWithTheSameBannerAndName`
