# Other lines of a batch decided whether a syslog header was skipped

- **Found by:** a model developer, by reading.
- **How it showed:** With a layout that begins with a client's text, a header became part of the first field in one batch and was skipped in another. A client could imitate one to choose the host.
- **Cause:** The first record decided, or with quarantine the majority.
- **Fix:** Each line decides, by comparing its matches with and without the header. See [batching](../batching-independence.md#headers-before-a-clients-text).
- **Test:** `TestLinesWithAndWithoutHeadersHaveOneOutcomeInAnyBody`.
- **Cost:** In such a layout, a line with a header is matched three times. A layout in which the header is undecidable must declare it.
