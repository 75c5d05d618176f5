# A corrected copy removed the gap of a log that the follower still skipped

- **Found by:** a model tester of the loader.
- **Symptom:** After the retraction of the live log, its later lines were missing and no load was listed.
- **Cause:** The gap's sample was the file's first ten records, which were retracted ones, and the follower listed the gap only once.
- **Fix:** The sample covers the whole file. When a refused file has changed, the follower updates the gap's sample, or lists the gap again, also after `loads --accept`.
- **Test:** `TestCopyWithoutTheNewestRecordsKeepsTheGapOfARetractedLog`, `TestGapOfARetractedLogIsListedAgainAfterACompleteCopy`, `TestAcceptedGapIsListedAgainOnlyForNewRecords`
- **Cost:** A second read of the skipped file, and a commit, every 15 s while it grows. A filtered copy leaves the gap until `loads --accept`.
