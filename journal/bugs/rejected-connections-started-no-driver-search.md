# A partition that rejected connections started no search for a driver

- **Found by:** A model tester of network faults.
- **How it showed:** The zone with all four drivers got a TCP reset or an ICMP error from the other workers, which held every extent. Every query ended with `shard_unavailable`. 0.2.0 did the same.
- **Cause:** A search needed a silent worker, or an attempt of at least 1 s. A rejected call counts as failed, and ends the attempt at once.
- **Fix:** After each try that misses an extent, the query releases its slot and searches. Failed workers count if the driver cannot ping them, so a damaged copy starts no search.
- **Test:** `TestRejectedConnectionsStartADriverSearch`. On real processes the first query took under 0.1 s with resets, and 0.6 s with ICMP errors.
- **Cost:** A try that misses an extent is followed by up to 64 pings from the driver and 64 from the coordinator. If the replicas are silent to both, each step delays the next try by 0.5 s.
