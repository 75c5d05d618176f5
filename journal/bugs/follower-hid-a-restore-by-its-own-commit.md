# A follower hid a restore from itself by storing the live file again

- **Found by:** a model tester of the loader.
- **How it showed:** After a restore, a restarted follower left out 500 of 800 lines, and another the late lines of a rotated file. Neither listed a gap.
- **Cause:** The live file's conflict repaired the only load that the periodic check compared. The offsets of closed loads were never compared, and files stayed history although their loads were gone.
- **Fix:** The follower keeps the offsets of its last three loads, and checks them every ten polls and between each identification of a file and its commits. After a rollback, a file of the history that has lost late lines is a gap. If a whole load is gone and it had a predecessor, it lists a gap, because it cannot know that follower's files. [One rule](restore-loses-late-lines-of-a-deleted-file.md) has since replaced these checks.
- **Test:** `TestRestartedFollowerDetectsARestoreFromBeforeItsFirstRecord`, `TestLateLinesOfAClosedLoadAreStoredAgainAfterARestore`, `TestLostLateLinesOfTheHistoryAreAGapAfterARestore`.
- **Cost:** About three catalog reads per check. The gap is listed even if all files were found.
- **Failed attempt:** The first version read every file of the history whose load was lost. That included manual loads with other options or of filtered copies, as a model tester showed (`TestManuallyLoadedHistoryIsNotStoredByAFollowerAfterARestore`).
