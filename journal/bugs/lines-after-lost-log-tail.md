# Lines that were written after a power failure were skipped without a gap

- **Found by:** a model tester of the loader.
- **Symptom:** The log had lost stored lines, got new ones, and was rotated before it reached the next checkpoint.
- **Cause:** A file that agrees with a longer load at every checkpoint counted as an older copy.
- **Fix:** A followed file differs from that load if its last valid record is newer than all of the load's. One that had the followed name is a gap once it is finished, whatever its times. After a restart, the inode in the follower's position identifies that file. The position does not advance while several loads are open, so a rotated file of a later open load counts too, unless the live file still has the position's inode. A copy or an archive is a gap too, unless the running follower saw the live file reach the load's end, and at most one truncation since. [A longer file](unverified-mirror-version-gets-false-gap.md) can clear either kind. At the rotation, the follower tags a load that it has seen intact, so that a restart trusts its copies too. Without that tag, a model tester of the loader found a false gap for an archive that lacked late lines.
- **Test:** `TestLiveLogThatHasLostItsEndIsAGapAfterItsRotation`, `TestShortRotatedFileIsAGapOnlyIfItHasANewerRecord`, `TestRenamedLogThatHasLostItsEndIsAGapAfterARestart`, `TestRenamedLogThatHasLostItsEndIsAGapAfterARestartWithAStalePosition`, `TestArchiveOfALogThatHasLostItsEndIsAGapWithoutUsableTimes`, `TestCopyOfALogThatHasLostItsEndIsAGap`, `TestLogThatHasLostItsEndIsAGapWhateverThePosition`, `TestShortCopyOfAnIntactLogIsNoGapAfterARestart`, `TestShortArchiveIsAGapAfterARestartOnlyIfItsLogWasNotIntact`
- **Cost:** A live log that has lost its end is a gap even if it got no new line. Each rotation takes one more read and commit.
- **Failed attempts:** The times alone missed logs without times, and a clock that went back. The position alone missed copies and archives, and renamed files after a retraction, after a kill that left no position, and with a position that had only the header.
- **Limit:** The copy of a copytruncate is shorter than its load if the follower has read lines between the copy and the truncation. It is a false gap if the follower stops or is paused before its next poll, waits for the cluster through a second truncation, or is upgraded while that load is open (`TestShortCopyIsNoGapIfTheFollowerStopsDuringTheRotation`). So is a short copy of a log that was retracted or replaced while it was followed, once no longer version remains. Telling these from a loss needs the bytes up to the next checkpoint, which are in no file.
- **Failed attempt at that limit:** A restart trusted the short copies of every load that it resumed. The false gap was gone, but five tests of a truly lost end failed, such as `TestArchiveOfALogThatHasLostItsEndIsAGapWithoutUsableTimes`.
