# Extents with all their copies were reported as waiting for disk space

- **Found by:** a model tester, on real processes, in 4 of 4 runs.
- **How it showed:** One of four workers got a smaller disk. After 150 s, `status` reported 13 extents that wait for disk space, with no under-replicated extent and two almost empty workers.
- **Cause:** A move back to a member of the copyset counted like a missing copy.
- **Fix:** Only an extent that lacks a copy or a zone counts. A move back still happens once there is room, and a rebalance gives its move up, so it needs no second count.
- **Test:** `TestReplicatedExtentDoesNotWaitForSpaceOnASmallerDisk`.
- **Cost:** None.
