# Copies stayed in one zone although the other had 40 GB free

- **Found by:** the history checker, in `TestTableLifecyclesWithZonesAndTLS`.
- **How it showed:** 31 small extents kept both copies in one zone for 90 s after the other zone had returned.
- **Cause:** The fix for moves that filled a disk required a fifth of the disk to be free, which was 50 GB on that machine.
- **Fix:** That reserve is at most 8 GiB, four times the space below which the leader purges.
- **Test:** `TestZoneMoveNeedsNoLargeShareOfALargeDisk`, and the unchanged history test.
- **Cost:** None.
