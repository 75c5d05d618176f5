# A writer tested other zones with its clients' batches

- **Found by:** Model testers of the core under faults.
- **How it showed:** Beside a zone of hung disks, writes stalled again after each seal. A writer that could not reach three workers gave up their zone although a fourth answered. One that was cut off from two zones answered 503, or always 504 if only large packets were dropped.
- **Cause:** An append was the only test of a worker, and each cost a timeout that doubled, also after a seal. Every [rule for when to stop trying](isolated-writer-defeats-zones.md) therefore traded stalls against the second zone.
- **Fix:** A failed append starts rounds of parallel probes, in which each target syncs a file. Placement avoids the workers that fail, and uses one that passes even in a zone that is given up. After three failed probes, the writer's other streams leave their extents too. If a third attempt fails on a worker that passes, one failure gives up a zone for 30 s. A seal no longer doubles the timeouts.
- **Test:** `TestWriterStallsOnlyOnceForAZoneWithHungDisks`, `TestWriterFindsTheOnlyReachableWorkerOfAnotherZone`, and the others in `replication/probe_test.go` and `placement/probe_test.go`.
- **Failed attempts:** With probes alone, each stripe of a hot writer still waited for its own timeout: 7.8 s more for nine stripes.
- **Cost:** Two new procedures. After a failure, a writer connects to up to 68 workers in each round. The leader budgets 100 rounds a second for all writers, plus one for each failed append, and a worker syncs at most one probe a second. A fault that the probes miss still stalls a writer for 11 s, and then for one timeout per zone every 30 s.
- **Later:** The [reachability table](../reachability.md) replaced this mechanism, and closed the cases that it had left open.
- **Large zones:** A sample has 32 workers of each of two zones, so the only healthy one of 500 took up to 16 rounds to find. The delay between rounds follows the number of probing writers, not of workers, so up to 100 writers wait 1 s. More writers cover a zone between them, and the leader adds up to four workers that have passed for others to each sample (`TestWritersOfALargeClusterShareThePassedWorker`, `TestProbeRoundsStayWithinTheBudgetOfTheLeader`). In one run each, 40 real writers that reached one of 160 workers left 80 extents in one zone, against 110 without both changes.
- **Fix for few writers:** After a round in which no other zone has passed, the leader gives a writer its share of the 100 samples a second, up to 16, so a single writer needs two rounds (`TestFirstProbeSamplesFindTheOnlyHealthyWorkerOfALargeZone`, `TestProbeSamplesStayWithinTheBudgetOfTheLeader`). The first of these tests called the sampler alone, whose three samples of 64 cannot cover 500 workers; it now runs a writer and the leader. In one run each, a real writer found the only reachable worker of 130 after 4.6 s, against 11.4 s. A large round has up to about 1,000 probes, whose failures are in the writer's requests for extents until the next one. Only every other round is large, because its link probes could saturate a slow link and all fail. With 7 to 50 writers each gets fewer samples, and with more, one.

Three writers in zone a, ten workers in zone b, and a fault of 36 s, on real processes with one run each. A cell has the longest request, and the sum of those above 1 s.

| Fault | 0.2.0 | Before | After |
|---|---|---|---|
| All disks of b hang | 30 s, 94 s, 2 errors | 18.5 s, 105 s | 3.9 s, 12 s |
| The same, with a hot writer | 30 s, 110 s, 3 errors | 18.5 s, 93 s | 3.9 s, 12 s |
| All but one hang | 30 s, 83 s, 2 errors | 18.4 s, 57 s, 107 batches in one zone | 3.9 s, 12 s |
| The writers are cut off from b | 7.0 s, 21 s | 4.9 s, 15 s | 3.0 s, 9 s |
| The same, but for one worker | 6.9 s, 17 s | 4.9 s, 15 s, 856 batches in one zone | 3.0 s, 9 s |
| All of b is paused | 6.9 s, 21 s | 4.9 s, 15 s | 3.0 s, 9 s |
| One worker hangs or is paused | 1.3 s, 1.3 s | 1.3 s, 1.3 s | 1.3 s, 1.3 s |

New batches had two zones again within 5.2 s of the end of a partition, and within 14 s for disks that had hung long enough to count as failing.
