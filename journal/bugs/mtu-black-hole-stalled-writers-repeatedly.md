# A link that dropped only large packets stalled writers repeatedly

- **Found by:** A model tester of writes under faults.
- **How it showed:** With an MTU black hole between two zones, every writer stalled for 1.5 to 3.5 s every 15 s.
- **Cause:** Pings and [probes](writer-tested-zones-with-client-batches.md) are small. They passed once the blocked connection was replaced, so the writer returned to the zone.
- **Fix:** A worker that failed an append or a probe passes only if it also receives 10 KiB. After three failed attempts of a batch, that holds for all targets in other zones. The call has its own connection, so it blocks neither queries nor repairs.
- **Test:** `TestWriterStallsOnlyOnceForALinkThatDropsLargePackets`. On real processes in zones of 2 and 2, and of 3 and 6, each writer stalled once in 100 s instead of seven times, and all extents had two zones 5 s after the fault.
- **Cost:** A third connection to each such worker, and at most 640 KiB in a round. The sender abandons a blocked connection after 10 s, but the receiver keeps its end until the keepalive probe after 2 minutes. With six such senders a worker held about 110 sockets, and that count did not grow in four further minutes.
- **Later:** The [reachability table](../reachability.md) replaced this mechanism, and closed the cases that it had left open.
