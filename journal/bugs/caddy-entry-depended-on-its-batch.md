# An entry of Caddy's error logger counted as a request in a batch without access entries

- **Found by:** a model developer, by reading.
- **How it showed:** Without `dedup=record`, and without a column for `request.uri` or `request.host`, a failed request was stored twice if a batch or the first Kafka fetch had only its error entry.
- **Cause:** Only an access entry in the same input showed that the log is Caddy's. Conversely, that entry made another program's entries in the input count as Caddy's, and they were skipped.
- **Fix:** An entry with one of Caddy's request loggers and its object `request` shows that too, so it is skipped in any batch. An entry that fills a column and has none of Caddy's loggers is a bad record instead of being skipped. See [batching](../batching-independence.md#caddy).
- **Test:** `TestRequestThatCaddyRepeatsIsSkippedInAnyBody`, `TestEntryWithAValueIsNotSkippedUnlessItIsCaddys`.
- **Open:** An entry without a request has the same form in both programs, so its batch still decides (`TestOtherEntryOfCaddyIsSkippedInAnyBody`, `TestEntryOfAnotherProgramIsStoredBesideAnAccessEntry`).
  A model tester found that Caddy's own entries without a logger are bad records if a shipper adds a stored field (`TestStartupEntryOfCaddyIsSkippedAlthoughAShipperAddsAStoredField`). The refusal stays: another program's entries need no logger either, and skipping them loses their values without a message.
- **Cost:** One more substring search in a body without an access entry, and up to six if it has the field `logger`. All of them together took 1.8 ms for 1 MB, of a parse of 5.8 ms.
