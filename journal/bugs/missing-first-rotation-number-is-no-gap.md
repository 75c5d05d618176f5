# A missing `access.log.1` was no gap

- **Found by:** A model tester of the loader.
- **Symptom:** The file was deleted while no follower ran, and nothing was listed.
- **Cause:** Only the numbers between two existing files were checked.
- **Fix:** The first search checks down to 1 if the other files show that newer ones have smaller numbers.
- **Test:** `TestMissingFirstNumberIsAGapOnlyIfNumbersDescend`
- **Cost:** A restart lists a false gap if logrotate's `start` is above 1, or if it finds an unfinished rotated file while a rotation has freed number 1.
