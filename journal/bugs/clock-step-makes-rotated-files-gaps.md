# After a backward step of the record times, rotated files were gaps

- **Found by:** a model tester of the loader.
- **How it shows:** A file that was rotated unseen, with earlier records than two loaded files, is listed as a possible edit. Release 0.2.0 loaded it. A load without `--follow` stores it and removes the gap.
- **Cause:** [Edited history](rotated-file-is-overwritten-in-place.md) also has earlier records and a later modification time.
- **Fix:** The file is loaded if the live file begins between its records and those of the loaded files, and its name continues the order of theirs. Those names show whether the numbers ascend or descend.
- **Temporary step:** The file is also loaded if its name cannot be that of an earlier cycle: it has a later full date than all loaded files, or a smaller positive number while theirs are consecutive and descend by modification time and by record time.
- **Test:** `TestFileThatIsRotatedAfterABackwardClockStepIsLoaded`, `TestEditedHistoryIsNotStoredAgainAfterABackwardClockStep`, `TestFileThatIsRotatedDuringATemporaryClockStepIsLoaded`, `TestOnlyAnAcyclicNameProvesATemporaryClockStep`
- **Cost:** Such a file is judged like any recent file, so only its content can show that it is an edit.
- **Limit:** With other names, it stays a gap if the live file has no row or no longer shows the step (`TestFileWithAnAscendingNumberIsLoadedAfterATemporaryClockStep`, an expected failure).
- **Failed attempt:** Accepting every name that continues the order stored 89 records twice in `TestEditedFileOfTheLastCycleIsNotStoredAgain`, whose names are days of the month.
