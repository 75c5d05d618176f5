# Queries failed in a partition although some worker reached every extent

- **Found by:** A model tester of the operator's tools.
- **How it showed:** Of 12 workers in three zones, the zone with all four drivers lost its links to the others. The next query got `shard_unavailable` after 30 s. With one worker bridging two halves, all queries with a timeout of 6 s failed for 110 s.
- **Cause:** Retries rotated over the same four drivers.
- **Wrong guess:** The second case looked like a regression, but the workers' IDs had differed between runs. With fixed IDs, the earlier and the later build both answered every query if the bridge had ID 3, and none if it had ID 11.
- **Fix:** If a driver misses a pair of replicas, and the coordinator reaches a worker that the driver does not, all workers ping that pair. The first that reaches it pings all pairs, and a miss repeats the step. For a minute, the workers that missed a pair neither drive nor aggregate. If all miss one, none is avoided.
- **Tests:** `TestDisconnectedZoneWithAllDriversDoesNotFailAQuery`, `TestWorkerThatBridgesAPartitionBecomesTheDriver`, `TestShortQueriesFindTheWorkerThatBridgesAPartition`, `TestBridgingDriverAvoidsAggregatorsThatMissTheirLeaves`. On real processes the first query took 4.1 s in the first case and 5.0 s in the second, and later ones at most 0.1 s. With 1,000 simulated workers and one bridge it took 6.4 s.
- **Failed attempt:** Replacing only the driver left each query at 6 to 14 s, because aggregators waited for leaves on the other side.
- **Cost:** A search calls each worker up to four times, and each of a few replicas gets a connection from every worker. A coordinator runs one search at a time. During the partition, about once a minute, queries take 4 to 6 s longer. A single bridge drives and aggregates every query alone, until up to a minute after the partition, so a large one can lack memory there.
