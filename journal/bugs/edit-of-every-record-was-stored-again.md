# A follower stored a recent file again after an edit of every record

- **Found by:** A model tester of the loader.
- **How it showed:** After its addresses were masked, the 100 lines of `access.log.1` counted twice.
- **Cause:** Every tag and sample of a load hashes whole records, and none was left.
- **Fix:** A load has tags of its log's path with the times and numbers of its first ten rows, and of the next ten, if those are [distinctive](coarse-times-made-a-new-file-an-edit.md). For an access log with one time and few numbers, each varied text column gives a tag instead. A new file with such a tag within its first 20 rows is skipped as a gap if the load's file is gone, or if it is a rotated file with five different times.
- **Test:** `TestNewestRotatedFileIsNotStoredAgainAfterAnEditOfEveryRecord`, `TestLiveFileIsAGapAfterAnEditOfEveryRecord`, `TestFilesThatBeginWithinOneSecondAreAllStored`, `TestFileIsNotStoredAgainAfterAnEditOfEveryRecordAndOfItsFirstTimes`, `TestMaskedFileWithoutItsFirstTenRecordsIsNotStoredAgain`
- **Cost:** Usually two and at most eight tags per load, and one catalog read per new file. A followed file is identified at each change until it has 20 records.
- **Limit:** The tag of the second ten rows only moved the limit: an edit is missed if it removes a row or changes a number in both groups (`TestMaskedFileWithoutItsFirstElevenRecordsIsNotStoredAgain`, an expected failure). Tags from the whole file were not tried, because they need a parse before the first commit. Rows that are not distinctive have no tag, nor has the load of an earlier release. A manual load under an unrelated name has the tags of another path.
