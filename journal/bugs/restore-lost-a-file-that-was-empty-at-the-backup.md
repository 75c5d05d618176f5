# A restore lost a rotated file that was empty at the backup

- **Found by:** A model tester of the loader.
- **How it showed:** The file got 100 late lines after the backup. After three rotations, a restart of the follower and a restore, they were missing without a gap.
- **Cause:** The [gap for a file of the history](follower-hid-a-restore-by-its-own-commit.md) required its load to be in the backup.
- **Fix:** An absent load is a gap too, unless it was retracted or the whole log already has one. [One rule](restore-loses-late-lines-of-a-deleted-file.md) has since replaced this check.
- **Test:** `TestHistoryThatWasEmptyAtTheBackupIsAGapAfterARestore`
- **Cost:** Three more catalog reads for each such file after a restore. A manual load of a rotated file that the restore has lost is a gap too.
