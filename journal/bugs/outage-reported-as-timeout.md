# An outage gave `timeout` instead of `shard_unavailable`

- **Found by:** the journal and the documents.
- **How it showed:** With both copies paused, a query with a timeout of a second or less failed with 504.
- **Cause:** The evidence came only from the pings of a round, which begin after 250 ms, or 2 s in an exchange.
- **Fix:** Without evidence at the deadline, the coordinator pings the replicas of the late extents, unless recent pings show a busy cluster. Evidence lasts for as long as it took to find.
- **Test:** `TestOutageIsNamedAfterAnyTimeout`.
- **Cost:** The error comes up to 0.75 s after the timeout.
