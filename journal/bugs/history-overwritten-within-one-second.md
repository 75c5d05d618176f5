# A copy over a file of the history was skipped if it began in that file's last second

- **Found by:** a model tester of the loader.
- **How it showed:** After `cp access.log access.log.1` and a truncation between two polls, six lines were missing without a gap.
- **Cause:** Any overlap of the record times counted as an edit.
- **Fix:** The file is a gap if it begins at the last sampled time of the earlier content, or has a later record than all of a short one.
- **Test:** `TestHistoryThatIsOverwrittenWithinTheSecondOfItsLastRecordIsAGap`.
- **Limit:** If the first rows of both versions all have one time, the new one still counts as an edit (`TestHistoryThatIsOverwrittenWithRecordsOfItsOnlySecondIsAGap`, an expected failure).
