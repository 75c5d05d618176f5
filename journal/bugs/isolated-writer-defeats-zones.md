# One worker's network fault put both copies of other writers in one zone

- **Found by:** A model tester of the core under faults.
- **How it showed:** While one worker was cut off from the other workers, a healthy writer acknowledged 127 of 127 batches with both copies in its own zone.
- **Cause:** The isolated writer reported every worker as failed. The leader added those to what each other writer avoids, which ranked before the zone.
- **Fix:** Another writer's report ranks after the zone. A writer gives up the second zone only on its own evidence: three workers of a zone that answer no ping at their current address, or on which an append has timed out since its last commit. One such worker in each of three zones makes it give up all. [Probes](writer-tested-zones-with-client-batches.md) supply most of that evidence. Model testers broke five earlier versions:
  - Without that limit, a partition between two zones of 20 workers stopped all writes, because each writer had to time out on every worker of the other zone.
  - Believing the reports on a zone after one own failure there let two isolated workers put a fifth of the batches in one zone, and stopped a zone that was cut off from 20 others.
  - Believing only reporters of the writer's zone was defeated by a stale report and by one broken uplink, and did not help a zone's only writer.
  - Counting every own failure, and giving up all zones, cost the second zone after short disk stalls, a rolling restart with new addresses, and the loss of one zone of three.
  - Counting only failed pings, summed over all zones, stalled writes for 41 s when all disks of a zone hung, gave up a zone for one failure, and kept avoiding a worker that had moved.
- **Test:** `TestReportOfAnIsolatedWriterLeavesOtherWritersTwoZones`, `TestReportsOfOtherWritersNeverCostTheSecondZone`, `TestWriterStaysInItsZoneAfterThreeFailuresOutside`, `TestFailuresOfDownWorkersDoNotCostTheSecondZone`, `TestWriterTriesAThirdZoneAfterAFailure`, `TestOnlyUnreachableWorkersCostTheirZone`, `TestPlacementLeavesTheZonesThatAWriterCannotReach`, `TestWriterStopsAvoidingAWorkerThatHasMoved`, `TestWriterLeavesALargeZoneWithHungDisks`, `TestWriterThatIsCutOffFromALargeZoneStaysInItsOwn`.
- **Cost:** Without probes, this rule [stalled writes repeatedly and missed healthy workers](writer-tested-zones-with-client-batches.md).
