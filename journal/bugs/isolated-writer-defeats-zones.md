# One worker's network fault put both copies of other writers in one zone

- **Found by:** A model tester of the core under faults.
- **How it showed:** While one worker was cut off from the other workers, a healthy writer acknowledged 127 of 127 batches with both copies in its own zone.
- **Cause:** The isolated writer reported every worker as failed. The leader added those to what each other writer avoids, which ranked before the zone.
- **Fix:** Another writer's report ranks after the zone, until the writer has a failure of its own outside its zone. Even then it counts only from a worker of the writer's zone that the writer reaches, and that reports no worker of that zone; without this, a model tester of the core showed that two isolated workers put a fifth of the batches in one zone. Requiring a failure in each suspect's zone stopped the writes of a zone that was cut off from 20 others. Reports last 15 s instead of 5, because they lapsed between two seals. The first attempt lacked that exception. A model tester of writes showed that a partition between two zones of 20 workers then stopped all writes, because each writer had to time out on every worker of the other zone.
- **Test:** `TestReportOfAnIsolatedWriterLeavesOtherWritersTwoZones`, `TestWriterBelievesReportsOnAZoneInWhichItHasAFailure`, `TestWriterIgnoresTheReportsOfAWorkerThatItAvoids`, `TestSecondIsolatedWorkerLeavesOtherWritersTwoZones`, `TestWriterOfAZoneThatIsCutOffFromManyZonesStaysInIt`.
- **Cost:** If every worker outside its zone has failed, each writer tries one itself before it gives up the second zone, which delays one batch by the timeout of an append. For some seconds, until it has tried its own zone, an isolated worker is believed by the writers of that zone that have a failure in the other.
