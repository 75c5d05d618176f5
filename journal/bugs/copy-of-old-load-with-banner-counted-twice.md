# A copy of a load of 0.2.0 with a banner was counted twice

- **Found by:** a model tester of the loader.
- **Symptom:** A copy with another first comment, or with CRLF, was stored after the upgrade.
- **Cause:** The probes omitted the banner, which the tags of 0.2.0 include.
- **Fix:** The file searches for both forms. One that covers only the banner justifies a refusal, but no replacement.
- **Test:** `TestCopyOfALoadOfRelease020WithABannerIsRefusedUntilItIsReplaced`
