# A healed partition delayed the replacement of a paused driver

- **Found by:** a model tester of the fixes for partitions.
- **How it showed:** Ten seconds after a partition had healed, the preferred driver was paused. Two queries with a timeout of 3 s failed, in 4 of 4 runs. Before failed driver searches were remembered, that happened in 1 of 4.
- **Cause:** For a minute, a query first has one worker probe the replicas. That call had no hedge.
- **Fix:** The coordinator watches that worker as it watches a driver. Once the worker is silent, the coordinator pings the replicas too, and the query goes on if it reaches them all. Otherwise it waits for the worker as before, so a slow worker causes no new outage. The pings keep their timeout of 2 s for the same reason. The remembered searches stay, because without them unanswerable queries took every slot during a partition.
- **Test:** `TestPausedDriverIsReplacedAfterAHealedPartition`, `TestSlowProbeSourceIsNoOutageIfTheCoordinatorMissesTheReplicas`.
- **On real processes:** With 12 workers and a timeout of 2 s, no query failed in 8 pauses of a worker. Before, 2 of 8 pauses failed both queries.
- **Cost:** Pings to the worker during a probe. During a partition, a query whose probe goes to a silent worker takes a slot for one try, now after 0.2 s instead of 3 s.
