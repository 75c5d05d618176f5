# An entry of Caddy's error logger counted as a request in a batch without access entries

- **Found by:** a model developer, by reading.
- **How it showed:** Without `dedup=record`, and without a column for `request.uri` or `request.host`, a failed request was stored twice if a batch or the first Kafka fetch had only its error entry.
- **Cause:** Only an access entry in the same input showed that the log is Caddy's.
- **Fix:** Each entry is read by its own logger. [Batching](../batching-independence.md#caddy) has the entries without one.
- **Test:** `TestCaddyEntriesHaveOneOutcomeInAnyBody`, `TestCaddyErrorEntryIsSkippedInTheFirstMessages`.
- **Open:** In a batch without an access entry, Caddy's entries that describe no request are bad records, or rows if one fills a column (`TestOtherEntryOfCaddyIsSkippedInAnyBody`). Skipping them would drop the lines of other programs with the same logging library.
- **Cost:** With `ignore`, 10,000 JSON records take 7.9 to 8.3 ms instead of 7.3 to 7.9 ms. A search for `"http.` instead of `http.` cost 22%, since JSON is full of quotes. An entry in Caddy's shape that fills only the time is a bad record.
