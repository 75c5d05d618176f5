# An export failed if its worker was cut off from the workers and the leader

- **Found by:** A model tester of recent fixes.
- **How it showed:** A running export ended with `shard_unavailable` or `timeout`, while queries answered.
- **Cause:** The only evidence of isolation was a probe that the leader relays. Clients retry neither code.
- **Fix:** If the leader does not answer the export's last report, these two errors become `catalog_unavailable`, and the client continues on another worker. Failing before the timeout would also end exports that now outlast a short loss of the leader.
- **Test:** `TestOutageIsRetryableIfTheWorkerDoesNotReachTheLeader`. The continuation was checked on real processes with a packet filter.
- **Cost:** The export moves only after its timeout. Its lease expires after a minute, so retention can end it with an error in the meantime. If the leader needs over 1 s for that report in a real outage, the client makes another attempt.
