# A restore returned a copy to the same failing worker

- **Found by:** A model developer's test of [the plan by disk size](restore-filled-a-small-disk.md).
- **How it showed:** One of three workers in three zones could not create files for extents. The restore failed after 5 minutes, although the other two had space.
- **Cause:** A failed second copy took the second worker of each pair in turn, or the first if that held the other copy. With the pairs (0, 1), (1, 0) and (2, 0) and the other copy on 1, that was always 0.
- **Fix:** A single failed copy starts from the first worker of each pair, which covers all workers.
- **Test:** `TestRestoreExceedsTheFillLimitIfTheLargeDiskFails`.
- **Cost:** None.
