# A recovered worker ranked below those that failed their probes

- **Found by:** A model tester of the [probes](writer-tested-zones-with-client-batches.md).
- **How it showed:** One disk stalled for 1.6 s, and 3 s later those of all other secondaries hung. A batch tried one hung worker after another, and got 504.
- **Cause:** Any failed append of the last 30 s outranked the results of the probes.
- **Fix:** An avoided worker that passes its probe precedes those that are likely to fail. That excludes the worker of the latest failure, whose probe may be stale.
- **Test:** `TestWriterPrefersARecoveredWorkerToThoseThatFailItsProbes`.
- **Cost:** None.
