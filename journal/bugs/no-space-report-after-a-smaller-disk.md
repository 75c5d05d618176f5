# Extents with all their copies are reported as waiting for disk space (open)

- **Found by:** a model tester, on real processes, in 4 of 4 runs.
- **How it showed:** One of four workers got a smaller disk. After 150 s, `status` reported 13 extents that wait for disk space, with no under-replicated extent and two almost empty workers.
- **Cause:** From the code, `planMove` sets `LacksSpace` for a move back to a member of the copyset, and the status does not tell such a move from a missing copy.
- **Fix:** None was attempted, for lack of time. `rebalance` reports waiting moves with the same count, so the two need separate counts.
- **Test:** `TestReplicatedExtentDoesNotWaitForSpaceOnASmallerDisk` expects the failure.
