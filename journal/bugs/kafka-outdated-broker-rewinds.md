# An outdated Kafka broker rewound a partition

- **Found by:** a model tester.
- **How it showed:** After a clean election and a restart of the consumer, 6,060 messages gave 6,960 rows and a false gap.
- **Cause:** A session took its leader from one random broker. The deposed leader's shorter log counted as a truncation. One broker's topic ID likewise ended the loads of a healthy topic.
- **Fix:** The consumer asks all brokers and takes the highest epoch. An older one needs all live replicas, and a recreated topic all live brokers. [Leader epochs](../kafka-leader-epochs.md) has the design.
- **Test:** `TestConsumerLeavesADeposedLeaderAndNeverReturns`, `TestOlderLeaderMovesNoPositionUntilTheReplicasConfirmIt`, `TestSurveyTrustsNoSingleBroker`.
- **Cost:** One metadata request per broker every 5 s. A broker that hangs delays the start of a session by a few seconds.
