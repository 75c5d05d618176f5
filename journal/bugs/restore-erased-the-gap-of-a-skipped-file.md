# A restore erased the gap of a skipped file

- **Found by:** a model tester of the operator's tools.
- **How it showed:** A follower listed a gap for 50 lines of an edited or retracted log, which was then rotated. After a restore, the lines were missing without a gap, unless the new log had had a commit.
- **Cause:** The detection of a rollback covered only loads with an offset above 0.
- **Fix:** The follower also [keeps the gaps that it has seen](restore-loses-late-lines-of-a-deleted-file.md), and reads its files again if one is lost.
- **Test:** `TestGapOfASkippedRotatedFileIsListedAgainAfterARestore`.
- **Cost:** The same lines can then have two gaps.
