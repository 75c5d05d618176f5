# Lines that were written after a power failure were skipped without a gap

- **Found by:** a model tester of the loader.
- **Symptom:** The log had lost stored lines, got new ones, and was rotated before it reached the next checkpoint.
- **Cause:** A file that agrees with a longer load at every checkpoint counted as an older copy.
- **Fix:** A followed file differs from that load if its last valid record is newer than all of the load's. One that had the followed name is a gap once it is finished, whatever its times. After a restart, the inode in the follower's position identifies that file. The position does not advance while several loads are open, so a rotated file of a later open load counts too, unless the live file still has the position's inode.
- **Test:** `TestLiveLogThatHasLostItsEndIsAGapAfterItsRotation`, `TestShortRotatedFileIsAGapOnlyIfItHasANewerRecord`, `TestRenamedLogThatHasLostItsEndIsAGapAfterARestart`, `TestRenamedLogThatHasLostItsEndIsAGapAfterARestartWithAStalePosition`
- **Cost:** A live log that has lost its end is a gap even if it got no new line. With a stale position, a shorter copy can be a false gap if the log was also rotated by rename since.
- **Limit:** A log that is compressed or copied before the follower restarts still counts as an older copy if it has no usable times, if the writer's clock went back, or if its load was retracted (`TestArchiveOfALogThatHasLostItsEndIsAGapWithoutUsableTimes`). The inode does not identify it, and the copy of a copytruncate may also be shorter than its load.
