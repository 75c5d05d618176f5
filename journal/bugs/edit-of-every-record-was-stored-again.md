# A follower stored a recent file again after an edit of every record

- **Found by:** A model tester of the loader.
- **How it showed:** After its addresses were masked, the 100 lines of `access.log.1` counted twice.
- **Cause:** Every tag and sample of a load hashes whole records, and none was left.
- **Fix:** A follower tags each load with its path and the times of the first ten rows. A new file with those times is skipped as a gap if the load's file is gone, or if it is a rotated file and the ten times are not all equal. The live file needs two different times, because two files may begin within one second.
- **Test:** `TestNewestRotatedFileIsNotStoredAgainAfterAnEditOfEveryRecord`, `TestLiveFileIsAGapAfterAnEditOfEveryRecord`, `TestFilesThatBeginWithinOneSecondAreAllStored`
- **Cost:** One tag per load and one catalog read per new file. A rotated file is a gap if it begins with the times of a deleted one.
- **Limit:** The edit is not recognized if it also removes one of the first rows, if the first rows of the live file all have one time, or if the load's last commit was that of an earlier release or a manual load (`TestFileIsNotStoredAgainAfterAnEditOfEveryRecordAndOfItsFirstTimes`, an expected failure). No fix was tried for those cases.
