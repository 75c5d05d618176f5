# An unclosed quote or a long line of CSV failed its request despite quarantine

- **Found by:** a model developer, by reading.
- **How it showed:** One truncated line gave 400 for its whole batch.
- **Cause:** The field consumed all later lines.
- **Fix:** A long record is a reject, and so is a last line with an unclosed quote. Before further lines such a quote still fails the request: reading them again [stored a field's text as rows](csv-field-text-became-rows.md). See [batching](../batching-independence.md#unclosed-quotes-and-brackets).
- **Test:** `TestOpenQuoteOfCSVCostsOnlyItsLine` (an expected failure), `TestLongLineOfCSVHasOneOutcomeInAnyBody`, `TestLongQuotedFieldOfCSVIsOneReject`.
- **Cost:** Such a reject has no ID, so each retry quarantines it again.
