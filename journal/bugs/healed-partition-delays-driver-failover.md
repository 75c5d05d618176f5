# Open: a healed partition delays the replacement of a paused driver

- **Found by:** a model tester of the fixes for partitions.
- **How it showed:** Ten seconds after a partition had healed, the preferred driver was paused. Two queries with a timeout of 3 s failed, in 4 of 4 runs. Before failed driver searches were remembered, that happened in 1 of 4.
- **Cause:** For a minute, a query first has one worker probe the replicas. That call has no hedge.
- **Fix:** None was tried. The remembered searches stay, because without them unanswerable queries took every slot during a partition.
- **Test:** `TestPausedDriverIsReplacedAfterAHealedPartition` expects the failure. It does not occur 100 s after the partition.
