# A partition between two zones gave `timeout` instead of `shard_unavailable`

- **Found by:** A model tester of the core under faults.
- **How it showed:** Each zone had an extent with both copies, so no driver could answer. A query with a timeout below about 10 s got 504 `timeout`, which names no shard.
- **Cause:** Only one driver had reported missing extents by the deadline. The coordinator reached their workers itself, and so took that driver for the only fault.
- **Fix:** The coordinator also asks one of those workers to ping the copies of the other extents. If it misses one too, the outage stands. If the driver has found silent workers, but not yet both copies of an extent, it and one of them ping concurrently, and both must miss an extent. Each pings 64 pairs of replicas at a time, and goes on once all have answered, so every ping has its full 0.5 s.
- **Test:** `TestPartitionThatLeavesNoDriverAllShardsIsAnOutage`, `TestPartitionIsAnOutageWithMoreThan64ReplicaPairs`, `TestPartitionIsAnOutageBeforeTheDriverHasTriedBothReplicas`, `TestIsolatedDriverOfALargeClusterIsNoOutage`. With 200 real workers and a timeout of 5 s, 6 of 6 queries named the shard, against 0 of 3 before the concurrent pings.
- **Cost:** That error comes 0.5 s later, within the existing limit of 0.75 s. Two workers may each ping all others once. The error is `shard_unavailable` even if a third worker reaches both sides.
- **Later:** The [reachability table](../reachability.md) replaced this mechanism, and closed the cases that it had left open.
- **Why it stays:** The five sampled workers were made to ping after every timeout. That passed the test, but gave `shard_unavailable` on a cluster whose link between the zones only delays requests by 1.6 s, and which answers with a longer timeout (`TestSlowLinkBetweenZonesIsNoOutageForAShortQuery`). It was taken out. No fix exists for the timeout of 0.5 s in `TestPartitionIsAnOutageBeforeAnyWorkerIsSilent`, an expected failure: its error is due within 1.5 s, and until then no message has crossed either link. That proof does not cover timeouts above 1 s, for which nothing further was built.
- **Failed attempts:** Pinging all pairs passed in the simulation, but alone changed nothing for 200 real workers, whose driver had found only 14 silent. An earlier version of the concurrent pings was reverted because, with 16 real workers and timeouts of 1.5 to 2 s, 12 of 13 queries got `timeout`, against 10 without it. Those probably ended during the 2 s probe that precedes a query after an outage, so the concurrent pings no longer cause that probe.
