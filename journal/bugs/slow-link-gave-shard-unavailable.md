# A slow link between workers gave `shard_unavailable`

- **Found by:** A model tester of the core.
- **How it showed:** Two of 12 workers had a round trip of 0.6 s to the others, and the driver's reply was late. With `timeout_ms=1000`, 8 of 8 queries named the ten other shards as unavailable. 0.2.0 gave `timeout`.
- **Cause:** [Without a reply](late-reply-turned-a-partition-into-a-timeout.md), pings of 0.5 s from five workers were the only evidence. The error listed what the first of them missed, even if it was on the small side.
- **Fix:** Those workers ping only if the driver's probe before the deadline, which waits 2 s, has missed a pair of replicas. The error lists the fewest extents that a worker missed.
- **Tests:** `TestSlowLinkOfASampledWorkerIsNoOutageDespiteALateReply`, `TestPartitionOfASampledPairNamesItsShardDespiteALateReply`. On real processes, 8 of 8 queries got `timeout`.
- **Cost:** If the driver's reply is late and that probe has not run, as with a timeout of 2.5 s or less, a partition gives `timeout`.
- **Later:** The [reachability table](../reachability.md) replaced this mechanism, and closed the cases that it had left open.
- **Failed attempt:** The probe's result was also required after a reply with silent workers. In 72 simulated cases that corrected one of the 12 remaining errors. It was taken out, since it makes the diagnosis of every partition depend on that probe.
