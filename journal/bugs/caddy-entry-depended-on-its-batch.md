# An entry of Caddy's error logger counted as a request in a batch without access entries

- **Found by:** a model developer, by reading.
- **How it showed:** Without `dedup=record`, and without a column for `request.uri` or `request.host`, a failed request was stored twice if a batch or the first Kafka fetch had only its error entry.
- **Cause:** Only an access entry in the same input shows that the log is Caddy's. Conversely, that entry makes another program's entries in the input count as Caddy's.
- **Fix:** None. Reading each entry by its own logger was built and removed, because it skipped other programs' entries; see [batching](../batching-independence.md#caddy).
- **Test:** `TestOtherEntryOfCaddyIsSkippedInAnyBody` and `TestEntryOfAnotherProgramIsStoredBesideAnAccessEntry` expect the failures.
- **Cost:** A shipper of Caddy's log must map `request.uri` or `request.host`.
