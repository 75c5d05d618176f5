# A query can time out on a cold or unconverted copy

- **Found by:** the journal and the documents.
- **How it showed:** A timeout after a machine failed, or during the conversion of the files of release 0.1.0.
- **Cause:** The remaining copy must first read or convert its files.
- **Fix:** Not attempted.
- **Test:** `TestColdSecondCopyAnswersWithinTheTimeout` and `TestQueryDoesNotWaitForASlowConversion` expect the failure.
- **Cost:** None.
