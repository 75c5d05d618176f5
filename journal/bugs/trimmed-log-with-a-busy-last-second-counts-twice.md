# A trimmed log with a busy last second counts twice

- **Found by:** A model tester of the loader.
- **How it showed:** After `tail -n 100` of a followed nginx log, whose kept lines had three or four times, 7 of 24 logs had those lines twice, sometimes without a gap. Without [the check for a trimmed log](follower-doubled-the-tail-of-a-trimmed-log.md), 12 of 12 had.
- **Cause:** From reading the code, `provesCopy` requires two times among the records of the suffix minima only, which can all be in the last second.
- **Fix:** None was attempted for this case. An earlier rule that accepted one time [skipped files of busy logs](busy-log-was-skipped-after-a-rotation.md). Counting the times of the whole matched prefix is left to try.
- **Test:** `TestFollowerSkipsATrimmedLogWhoseLastSecondIsBusy` expects the failure.
