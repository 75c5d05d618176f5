# A follower stored a recent file again after an edit of every record

- **Found by:** A model tester of the loader.
- **How it showed:** After its addresses were masked, the 100 lines of `access.log.1` counted twice.
- **Cause:** Every tag and sample of a load hashes whole records, and none was left.
- **Fix:** A load has tags of its log's path with the times and numbers of its first ten rows, and of the next ten, if those are [distinctive](coarse-times-made-a-new-file-an-edit.md). For an access log with one time and few numbers, each varied text column gives a tag instead. A new file with such a tag within its first 20 rows is skipped as a gap if the load's file is gone, or if it is a rotated file with five different times.
- **Test:** `TestNewestRotatedFileIsNotStoredAgainAfterAnEditOfEveryRecord`, `TestLiveFileIsAGapAfterAnEditOfEveryRecord`, `TestFilesThatBeginWithinOneSecondAreAllStored`, `TestFileIsNotStoredAgainAfterAnEditOfEveryRecordAndOfItsFirstTimes`, `TestMaskedFileWithoutItsFirstTenRecordsIsNotStoredAgain`
- **Cost:** Usually two and at most eight tags per load, and one catalog read per new file. A followed file is identified at each change until it has 20 records.
- **Second fix:** The tag of the second ten rows only moved the limit to eleven removed rows. A load now has an end tag of its last ten rows too, if they have five different numbers. A new file of the same log compares its last 300 records with it, so any number of first rows may be missing. Rows with under five times must be newer than the file's first 20, because a client may repeat its requests in the second of a rotation. Tests: `TestMaskedFileWithoutItsFirstElevenRecordsIsNotStoredAgain`, `TestMaskedEndOfALogIsNotStoredAgain`, `TestFileThatRepeatsTheLastNumbersOfADeletedOneIsStored`, `TestFileWithTheLastTimesAndNumbersOfAnotherLogIsStored`. It costs 16 bytes in each commit of a follower, and up to 291 probes per new file.
- **Limit:** An edit is missed if it removes a row or changes a number in all three groups (`TestMaskedFileWithoutItsFirstElevenAndItsLastRecordIsNotStoredAgain`, an expected failure), or in the first two of a file with over 290 unstored records. No bounded number of tags survives every edit. Rows that are not distinctive have no tag, nor has the load of an earlier release. A manual load under an unrelated name has the tags of another path.
