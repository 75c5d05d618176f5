# A follower mishandled a rotated file that was overwritten in place

- **Found by:** A model tester of the loader.
- **Symptom:** logrotate's `shred` made it exit. After `cp access.log access.log.1` over a file from before the first start, the unread lines were skipped and a gap.
- **Cause:** Random bytes were parsed as a new log. A file of the history was described only once.
- **Fix:** A rotated file with random bytes, or a pattern of `shred`'s other passes, is undecodable, and its lines must be found in another file. A file of the history is described again if its first or last bytes change, and leaves the history if it has later records or an open load. Without times it is a gap, and so is a new file with earlier records and a later modification time than two loaded ones.
- **Test:** `TestShreddedFileIsAGapOnlyWithoutAnArchive`, `TestFileThatIsShreddedDuringAnAttemptIsNoGap`, `TestEditedHistoryIsNotStoredAgainAfterARotationOrARestart`, `TestHistoryThatIsOverwrittenWithRecordsWithoutTimesIsAGap`, `TestRotatedFileThatKeepsRandomContentIsAGap`, `TestHistoryThatIsOverwrittenInPlaceIsLoaded`
- **Cost:** Each poll reads 8 KiB of each file of the history.
- **Failed attempt:** The first version read beyond the size at the directory scan, so an archive that was empty then counted as shredded (`TestArchiveThatWasEmptyAtTheScanIsNotShredded`). It also stored a file of the history again after its addresses were masked (`TestHistoryThatIsEditedInPlaceStaysHistory`). A model tester of the loader found both.
- **Related:** [An edit of every record](edit-of-every-record-was-stored-again.md) of a recent file, and [an unreadable archive](shred-after-xz-was-a-false-gap.md) of a shredded one.
