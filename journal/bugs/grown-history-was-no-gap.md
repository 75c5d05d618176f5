# A follower that started after a restore omitted lost late lines of an old file

- **Found by:** A model, during the [fix for deleted files](restore-loses-late-lines-of-a-deleted-file.md).
- **How it showed:** The restore lost ten late lines of a rotated file, and two newer files had been modified after it. No gap was listed.
- **Cause:** A file of the history was never compared with its load.
- **Fix:** The follower compares the load's offset with the file's size, or the length that gzip or zstd records. If they differ it reads the file, and lists a gap if rows follow the load.
- **Test:** `TestFollowerThatStartsAfterARestoreListsLostLateLinesOfTheHistory`, `TestHistoryThatAShorterCopyHasReplacedIsNoGap`
- **Cost:** Each start reads the loaded files of the history whose length differs or is not recorded, such as UTF-16 and zstd from a pipe. A deliberate manual load of only a file's beginning is a gap until it is accepted.
