# A partition sometimes gave `timeout` to a query of 6 s

- **Found by:** A model tester of the operator's tools, as a lead.
- **How it showed:** In a partition that left no worker all extents, 1 of 12 queries got 504 instead of 503, on a busy machine. That did not recur in 60 queries with logging, so its cause is inferred.
- **Causes:** The [diagnosis](zone-partition-gave-timeout.md) needed a silent worker from the driver's reply. That reply has a margin of only 100 ms, and the logs showed that it lists most cut-off workers as failed instead. Also, an outage that was current at the deadline could expire during its verification.
- **Fix:** Without a reply, or with only failed workers, five sampled workers ping all pairs of replicas. It is an outage if each misses an extent, and not all the same ones. A current outage is renewed before its verification.
- **Tests:** `TestPartitionIsAnOutageIfTheReplyOfTheDriverIsLate`, `TestOutageDoesNotExpireDuringItsVerification`. No test has a reply with only failed workers.
- **Cost:** After such a timeout, five workers may each ping all others once, within the existing 0.75 s.
- **Second cause:** If all five were on one side, the error stayed `timeout`. The 0.75 s do not suffice to find the other side and then ask it.
- **Second fix:** Up to 3 s before the deadline, the driver pings all pairs of replicas, with the usual timeout of 2 s. A pair that it misses joins the five, and so does the driver: without it, 8 of 12 queries on real workers still got `timeout`, and logs showed a driver on the side without a sampled worker. The tests are `TestPartitionThatTheSampleMissesIsAnOutageIfItContainsTheDriver`, `TestPartitionThatTheSampleMissesIsAnOutageDespiteALateReply`, `TestPartitionThatTheSampleMissesIsAnOutageForConcurrentQueries` and `TestSlowLinkThatTheSampleMissesIsNoOutageDespiteALateReply`.
- **On real processes:** With 12 workers, a timeout of 3 s and all workers paused across the deadline, 12 of 12 queries named the shards, against 0 of 4 before.
- **Its cost:** One ping to each replica from the driver of a query that has run for 0.5 s and has 2 to 3 s left, for one query of a coordinator at a time. A model tester measured about 50 bytes per worker on the coordinator's link with 12 workers, so such a query would exceed the target of 10 KB with 1,000. A timeout of 2.5 s or less leaves [no time for it](zone-partition-gave-timeout.md).
