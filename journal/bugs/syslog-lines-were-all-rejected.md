# Every line with a syslog header was rejected in some layouts

- **Found by:** a model tester. No release has the bug.
- **How it showed:** With `%{X-Forwarded-For}i %v %l %u`, a shipper's whole log went to the rejects. A malformed line could be stored with its header as values.
- **Cause:** Each ordinary line also matches with the header as the client's text and the host within the user name, so it counted as a possible imitation.
- **Fix:** Headers are real unless the batch has a request without one. See [batching](../batching-independence.md#headers-before-a-clients-text).
- **Test:** `TestLinesThatAllHaveHeadersAreStored`.
- **Cost:** An imitation succeeds in a batch that has only lines with headers, as in 0.4.0.
