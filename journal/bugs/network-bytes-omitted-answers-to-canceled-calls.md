# `network_bytes` omitted the answers to canceled calls

- **Found by:** a model that was checking byte counts.
- **How it showed:** A query of over 15 ms could report 39 bytes fewer than the nodes had sent.
- **Cause:** The driver's reply cancels the coordinator's wait for an exchange, and any ping. The count was read before the answers to those cancellations arrived.
- **Fix:** The coordinator waits for them, at most as long as for a ledger. Adding their expected size instead would count bytes that a paused driver never sends.
- **Test:** `TestNetworkBytesIncludeTheAnswersToCanceledCalls`, `TestMeterWaitsForTheAnswerToACanceledCall`.
- **Cost:** One more round trip in a query of over 15 ms, and about 0.1 s if a call to a silent worker was canceled.
