# A consumer stayed on a deposed Kafka leader, and reported lag 0

- **Found by:** a model tester.
- **How it showed:** 2,000 committed messages were never stored, and `loads --check` passed.
- **Cause:** A session read the metadata once, and a leader without a controller answers fetches without an error.
- **Fix:** Before each fetch a session compares its leader with the latest survey of all brokers. The time `caught up` is that of a survey which all live replicas have answered.
- **Test:** `TestConsumerLeavesADeposedLeaderAndNeverReturns`, `TestOnlyAConfirmedLeaderProvesThatAPartitionIsCaughtUp`.
- **Cost:** That time is up to 5 s older than before, and stands still while a live replica is unreachable.
