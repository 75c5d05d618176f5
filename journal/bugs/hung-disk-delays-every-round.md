# Open: a disk that hangs during a query can delay every round

- **Found by:** a model tester of the core.
- **How it showed:** With three workers of 256 MiB, one disk hung 0.1 to 0.25 s into a query with four searches. Most trials took 3 s, some 13 s, and three timed out at 30 s.
- **Cause:** A query keeps its suspects to its end. Once both replicas of an extent are suspects, each round starts on the first, even if that one hangs. The test shows this mechanism; that it caused those timeouts is inferred from stack dumps.
- **Fix:** None was tried. Preferring the replica that has been a suspect in fewer rounds may suffice.
- **Test:** `TestLaterRoundsAvoidAHungReplicaWhosePartnersAreSuspects` expects the failure.
