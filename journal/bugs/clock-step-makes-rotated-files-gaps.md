# After a backward step of the record times, rotated files were gaps

- **Found by:** a model tester of the loader.
- **How it shows:** A file that was rotated unseen, with earlier records than two loaded files, is listed as a possible edit. Release 0.2.0 loaded it. A load without `--follow` stores it and removes the gap.
- **Cause:** [Edited history](rotated-file-is-overwritten-in-place.md) also has earlier records and a later modification time.
- **Fix:** The file is loaded if the live file begins between its records and those of the loaded files, and its name continues the order of theirs. Those names show whether the numbers ascend or descend.
- **Test:** `TestFileThatIsRotatedAfterABackwardClockStepIsLoaded`, `TestEditedHistoryIsNotStoredAgainAfterABackwardClockStep`
- **Limit:** It stays a gap if the live file has no row or no longer shows the step (`TestFileThatIsRotatedDuringATemporaryClockStepIsLoaded`, an expected failure). The names alone were not tried, because cyclic ones would count an edited file twice.
