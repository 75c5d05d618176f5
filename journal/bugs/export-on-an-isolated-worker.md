# An export on a worker that was cut off reported healthy shards as unavailable

- **Found by:** A model tester of client histories.
- **How it showed:** With one of four workers cut off from the others, 4 of 16 exports waited for their timeout of 120 s and failed with `shard_unavailable`, while queries answered.
- **Cause:** The export's worker dispatches its pages itself, so its own pings confirmed the outage. Clients do not retry that code.
- **Fix:** After two misses, and at the deadline, the worker has the leader relay probes to the workers that it waits for. If one of them reaches a copy of every extent and half of a sample of the workers, and still does not answer this worker, the export fails with `unreachable`, which the client retries elsewhere. Isolation alone is not the criterion: in a partition that leaves no side all shards, every worker would pass the export on, and none would name the outage.
- **Test:** `TestIsolatedExporterReportsItsIsolation`, `TestIsolatedExporterWithAllShardsAnswers`, `TestExporterReportsARealOutage`. The relay through the leader and the continuation of a started export were checked only on real processes with a packet filter.
- **Cost:** An export that arrives at such a worker took up to 22 s longer on four worker processes. In a real outage, `shard_unavailable` came up to 2.3 s after the timeout instead of 0.75 s. One new RPC method.
