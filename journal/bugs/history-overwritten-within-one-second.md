# A copy over a file of the history was skipped if it began in that file's last second

- **Found by:** a model tester of the loader.
- **How it showed:** After `cp access.log access.log.1` and a truncation between two polls, six lines were missing without a gap.
- **Cause:** Any overlap of the record times counted as an edit.
- **Fix:** A new version without a load and without later records is a gap, unless its first rows have exactly the earlier ones' time range, and that is longer than one instant.
- **Test:** `TestHistoryThatIsOverwrittenWithinTheSecondOfItsLastRecordIsAGap`, `TestHistoryThatIsOverwrittenWithRecordsOfItsOnlySecondIsAGap`, `TestHistoryThatIsOverwrittenWithEarlierRecordsIsAGap`.
- **Cost:** An edit in place is a gap too if it changes that range, or if the first rows all have one time.
