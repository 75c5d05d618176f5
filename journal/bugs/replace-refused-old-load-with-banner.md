# `--replace` refused a correction of a load of 0.2.0 with a banner

- **Found by:** a model tester of the loader.
- **Symptom:** A file with one corrected value "lacked too many records".
- **Cause:** Such a load has no sample, and its banner no longer counted as its beginning.
- **Fix:** The only load with the file's banner is replaced if it has the file's name, unless the file begins after its newest record. Otherwise the error names the retraction.
- **Test:** `TestCopyOfALoadOfRelease020WithABannerIsRefusedUntilItIsReplaced`
