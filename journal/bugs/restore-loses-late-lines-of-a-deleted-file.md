# A restore loses the late lines of a deleted file without a gap

- **Found by:** A model tester of the loader.
- **How it shows:** A rotated file gets 100 lines after the backup, and logrotate deletes it before the restore. The follower reports the rollback, but lists no gap.
- **Cause:** It lists a gap for files that it no longer reads only if a whole load is gone.
- **Fix:** None was tried yet. The follower could list each confirmed offset that is lost and has no file.
- **Test:** `TestLostLateLinesOfADeletedFileAreAGapAfterARestore` expects the failure.
