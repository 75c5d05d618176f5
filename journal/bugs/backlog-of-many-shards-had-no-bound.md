# A backfill of many shards outran the indexing without bound

- **Found by:** a model tester of the limits.
- **How it showed:** With 200 shards on two one-thread workers, 4 GiB awaited indexing after 45 s, and queries got `shard_unavailable` from healthy workers.
- **Cause:** Backpressure had a timeout for each append, which left every extent a minimum rate. A query also failed whenever the heap was full and no merge to the disk was running at that instant.
- **Fix:** Writers [wait for admission](../write-admission.md) before they send a group, and get 429 after 10 s. A store refuses appends above three quarters of its memory. A query fails for a full heap only if the last merge to the disk has failed or lacks space.
- **Test:** `TestBacklogOfManyExtentsStaysWithinTheMemory`, `TestWritersOfManyShardsWaitForTheIndexing`.
- **Cost:** Two bytes in the reply to an append. While a replica is behind, each group takes one more round trip to it, and a backfill runs at the rate of the indexing.
