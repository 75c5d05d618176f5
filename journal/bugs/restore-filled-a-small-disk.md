# A restore filled a small disk, so restorable records were purged

- **Found by:** A model tester of restores.
- **How it showed:** After a restore onto unequal disks or zones, the leader purged a dropped table and expired records, although most disks were far from full. With one large disk and four small ones, the restore failed although two copies would have fit.
- **Cause:** A copy [moved only after a refusal](restore-failed-on-a-small-zone.md), and a worker refuses at the free space at which the leader purges. By then the small disks also held both copies of some extents, and had no space for the second copy of others.
- **Fix:** The coordinator measures the disks before the fetches, counting the files of earlier attempts as free. It moves the copies that exceed 50% of a disk's space above the purge threshold, if all then fit and no extent loses a zone. Otherwise it moves those beyond 85%, across zones first. If that fails, it assigns all copies by descending size to the emptiest disks, and then raises the limit in steps to 100%. Refusals remain the fallback. The worker with space may [fail](restore-kept-choosing-a-failing-worker.md) or [restart](restart-during-a-restore-filled-small-disks.md).
- **Failed attempt:** With 85% as the only target, the tester's appends after the restore filled the small disks while the others were at 30%. Appends still ignore the disks' sizes, so enough of them cause the documented early purge.
- **Tests:** `TestRestoreLeavesASmallDiskAboveThePurgeThreshold`, `TestRestoreFitsOneLargeDiskAndSeveralSmallOnes`, `TestRestoreExceedsTheFillLimitIfTheLargeDiskFails`.
- **Cost:** One new RPC per worker. Moved copies form additional pairs of workers. The second assignment takes copies times workers steps; not timed. A zone that is too small gets up to 15% fewer copies, until the leader's zone moves use the space beyond their own reserve. The plan is a heuristic, and counts a file system that several workers share once for each.
