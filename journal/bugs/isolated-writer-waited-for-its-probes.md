# An isolated writer waited for its probes in each attempt

- **Found by:** A model tester of the [probes](writer-tested-zones-with-client-batches.md), which caused it.
- **How it showed:** A writer that reached the coordinators but no worker answered 504 after 30 s, instead of 503 after 11 to 20 s.
- **Cause:** Each failure requested a round, and one in which no target passes takes 5 s. So each attempt waited 2.5 s.
- **Fix:** An attempt does not wait if no target passed the last round.
- **Test:** `TestIsolatedWriterDoesNotWaitForItsProbesInEachAttempt`.
- **Cost:** The first batch of a partition can still wait for the first round.
