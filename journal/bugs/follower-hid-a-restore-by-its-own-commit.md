# A follower hid a restore from itself by storing the live file again

- **Found by:** a model tester of the loader.
- **How it showed:** After a restore, a restarted follower left out 500 of 800 lines, and another the late lines of a rotated file. Neither listed a gap.
- **Cause:** The live file's conflict repaired the only load that the periodic check compared. The offsets of closed loads were never compared, and files stayed history although their loads were gone.
- **Fix:** The follower keeps the offsets of its last three loads, and checks them every ten polls and between each identification of a file and its commits. After a rollback it also reads the history whose loads have lost commits. If a whole load is gone and it had a predecessor, it lists a gap, because it cannot know that follower's files.
- **Test:** `TestRestartedFollowerDetectsARestoreFromBeforeItsFirstRecord`, `TestLateLinesOfAClosedLoadAreStoredAgainAfterARestore`.
- **Cost:** About three catalog reads per check. The gap is listed even if all files were found.
