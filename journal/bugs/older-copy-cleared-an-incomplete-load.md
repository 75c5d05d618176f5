# An older copy cleared the incomplete load of the grown file

- **Found by:** a model tester of the loader.
- **How it showed:** A grown file failed at a bad record. Loading its older copy again made the load `complete` with 1,000 of 2,000 records. A copy of any length did that, also after a killed loader.
- **Cause:** Only a load without records stored what it lacks.
- **Fix:** The sample of an incomplete load has the number of its file's records, or of the valid ones after a failure. A file with fewer leaves the state and the sample as they are, unless it is loaded with `--replace`.
- **Test:** `TestOlderCopyLeavesTheLoadOfAGrownFileIncomplete`, `TestCopyWithoutTheOnlyAppendedBadRecordCompletesTheLoad`.
- **Cost:** A failed continuation parses the file once more. A correction that also removes valid records needs `--replace` or `loads --accept`. An incomplete load of an earlier release has no count.
- **Regression:** A model tester found that the count includes bad records after an overlong record or a killed load with quarantine, so a corrected copy stayed incomplete. A file with the same last four records as the longest one now completes the load, and an older copy keeps the boundary tags (`TestCopyWithoutAnOverlongRecordCompletesTheLoad`, `TestCopyWithoutABadRecordCompletesAKilledLoadWithQuarantine`). A bad record among the last four remains open (`TestCopyWithoutAnOverlongRecordNearTheEndCompletesTheLoad`).
