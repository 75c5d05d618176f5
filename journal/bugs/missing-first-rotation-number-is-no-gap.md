# A missing `access.log.1` was no gap

- **Found by:** A model tester of the loader.
- **Symptom:** The file was deleted while no follower ran, and nothing was listed.
- **Cause:** Only the numbers between two existing files were checked.
- **Fix:** The check extends to 1 if the other files show that newer ones have smaller numbers. Number 1 must be missing in every search until the load is closed, because a single search listed a false gap during a rotation, in seed 266 of the rotation model.
- **Test:** `TestMissingFirstNumberIsAGapOnlyIfNumbersDescend`
- **Cost:** A restart lists a false gap if logrotate's `start` is above 1, or if it finds an unfinished rotated file while a rotation's script keeps number 1 free for seconds. The former (`TestNumbersThatStartAboveOneAreNoGap`) leaves the same directory as the deletion of the newest files, so accepting it would hide that loss (`TestDeletionOfTheEightNewestRotatedFilesIsAGap`). Remembering the first number of an earlier rotation was not tried, because `start` may have changed since.
- **Limit:** A single rotated file does not show the direction of the numbers. With ascending ones, the retention leaves the same directory.
