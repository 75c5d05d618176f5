# A followed log was not recognized after an edit

- **Found by:** a model tester of the loader.
- **How it showed:** Without its first line and with `--replace`, a log of 1,000 lines gave 1,999 records.
- **Cause:** Its tags were computed once, when it had three lines.
- **Fix:** The [sample](edited-file-counted-twice.md) grows with the file.
- **Test:** `TestFileThatWasFollowedLineByLineIsRecognizedAfterAnEdit`.
- **Cost:** A commit that changes the sample carries all of the load's tags.
