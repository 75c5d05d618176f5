# An unclosed quote or a long line of CSV failed its request despite quarantine

- **Found by:** a model developer, by reading.
- **How it showed:** One truncated line gave 400 for its whole batch.
- **Cause:** The field consumed all later lines.
- **Fix:** Its line is a reject, and the later lines are read again. See [batching](../batching-independence.md#unclosed-quotes-and-brackets).
- **Test:** `TestOpenQuoteOfCSVCostsOnlyItsLine`, `TestLongQuotedFieldOfCSVIsOneReject`.
- **Cost:** Such a reject has no ID, so each retry quarantines it again.
