# An unclosed quote or a long line of CSV failed its request despite quarantine

- **Found by:** a model developer, by reading.
- **How it showed:** One truncated line gave 400 for its whole batch.
- **Cause:** The field consumed all later lines.
- **Fix:** A long record is a reject. After an unclosed quote, each remaining line of the body is one, because reading those lines as records [stored a field's text as rows](csv-field-text-became-rows.md). See [batching](../batching-independence.md#unclosed-quotes-and-brackets).
- **Test:** `TestOpenQuoteOfCSVQuarantinesTheRestOfItsBody`, `TestOpenQuoteInTheLastLineOfCSVCostsOnlyThatLine`, `TestLongLineOfCSVHasOneOutcomeInAnyBody`, `TestLongQuotedFieldOfCSVIsOneReject`.
- **Cost:** The good lines after the quote must be sent again from the rejects. Those have no ID, so each retry quarantines them again. More than 100,000 such lines get 413.
