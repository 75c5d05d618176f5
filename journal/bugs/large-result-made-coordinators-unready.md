# A large result made each coordinator in turn unready

- **Found by:** a model tester of the operator's tools.
- **Symptom:** At 10 Mbit/s, a query for 60,000 rows failed after 95 s, and other queries got `catalog_unavailable`.
- **Cause:** [The check of contact](coordinator-without-workers-fails-queries.md) timed out while its reply waited behind the result.
- **Fix:** Bytes that arrive on the connection during the call count as an answer, also for the leader's checks of addresses.
- **Test:** `TestWorkerThatSendsALargeReplyIsReachable` and `TestReceivedBytesTellABusyConnectionFromASilentOne`.
- **Cost:** Two atomic loads per call.
