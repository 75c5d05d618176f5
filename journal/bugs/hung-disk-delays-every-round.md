# A disk that hung during a query could delay every round

- **Found by:** a model tester of the core.
- **How it showed:** With three workers of 256 MiB, one disk hung 0.1 to 0.25 s into a query with four searches. Most trials took 3 s, some 13 s, and three timed out at 30 s.
- **Cause:** A query keeps its suspects to its end. Once both replicas of an extent were suspects, each round started on the first, even if that one hung. The test shows this mechanism; that it caused those timeouts is inferred from stack dumps.
- **Fix:** Among avoided replicas that are not down, a round starts on the one that fewer rounds have suspected. Avoidance by earlier queries counts as one round.
- **Test:** `TestLaterRoundsAvoidAHungReplicaWhosePartnersAreSuspects`.
- **Cost:** A hung replica still delays one round more than its partner has been suspected in.
