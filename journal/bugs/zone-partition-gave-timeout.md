# A partition between two zones gave `timeout` instead of `shard_unavailable`

- **Found by:** A model tester of the core under faults.
- **How it showed:** Each zone had an extent with both copies, so no driver could answer. A query with a timeout below about 10 s got 504 `timeout`, which names no shard.
- **Cause:** Only one driver had reported missing extents by the deadline. The coordinator reached their workers itself, and so took that driver for the only fault.
- **Fix:** The coordinator also asks one of those workers to ping the copies of the other extents. If it misses one too, the outage stands.
- **Test:** `TestPartitionThatLeavesNoDriverAllShardsIsAnOutage`.
- **Cost:** That error comes 0.5 s later, within the existing limit of 0.75 s. The worker pings at most 64 pairs of replicas, so a larger cluster can still give `timeout` if the cut-off extents are not among them.
- **Open:** `TestPartitionIsAnOutageWithMoreThan64ReplicaPairs` expects that failure. A higher limit was not tried: 1,000 new connections may not complete in 0.5 s, which would name healthy shards.
- **Also open:** A model that reviewed the fix found that it needs the driver to have found both copies silent. Otherwise only the coordinator pings them, and reaches both (`TestPartitionIsAnOutageBeforeTheDriverHasTriedBothReplicas`).
- **Failed attempt:** The driver and a silent worker pinged concurrently at the deadline. That passed in the simulation. With 16 real workers and timeouts of 1.5 to 2 s, 12 of 13 queries got `timeout`, against 10 without it, so it was reverted. Those probably ended during the 2 s probe that precedes a query after an outage.
