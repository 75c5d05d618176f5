# A partition gave `timeout` if the coordinator was distant

- **Found by:** A model tester of the core.
- **How it showed:** In a partition between halves of 12 workers, with a round trip of 0.16 s to the coordinator, 14 of 15 queries with a timeout of 9 to 11 s got `timeout`.
- **Cause:** The [verification of one driver's outage](zone-partition-gave-timeout.md) needed two round trips and 0.5 s of pings within 0.75 s. When it expired, the driver's evidence was discarded.
- **Fix:** The coordinator and the silent worker ping concurrently.
- **Test:** `TestPartitionIsAnOutageForADistantCoordinator`. On real processes, 4 of 4 such queries named a shard.
- **Cost:** The silent worker is asked even if the coordinator's pings then confirm the outage alone.
- **Later:** The [reachability table](../reachability.md) replaced this mechanism, and closed the cases that it had left open.
