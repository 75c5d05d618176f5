# A restore lost the late lines of a deleted file without a gap

- **Found by:** A model tester of the loader. The variants were found during the fix.
- **How it showed:** A rotated file got 100 lines after the backup, and logrotate deleted it before the restore. The follower listed no gap. It also listed none if a gap of the same load had been accepted before the backup, if a second restore had lost the gap, or if a later file with the same banner had taken the lost load's ID.
- **Cause:** Three separate checks covered the last three offsets, whole loads and the files of the history. None covered a part of a load without a file.
- **Fix:** One rule replaces them. The follower keeps the confirmed offset of every load and gap that it has seen. If the catalog lacks one, it lists a gap with a random ID, reads its files again, and accepts that gap only if every range is back. A closed load gets a tag that names the live load, so a restart inherits the offsets of all commits since the creation of the loads that it resumes. If one of those is gone, the gap stays.
- **Test:** `TestLostLateLinesOfADeletedFileAreAGapAfterARestore`, `TestGapOfARollbackIsListedAgainAfterASecondRestore`, `TestGapThatWasAcceptedBeforeTheBackupHidesNoLaterLoss`, `TestSecondFollowerDoesNotHideARestoreFromTheFirst`, `TestLoadIDThatIsReusedAfterARestoreHidesNoLoss`.
- **Cost:** Up to 2 KiB of memory for each file of a follower's lifetime, and up to five catalog reads for each after a rollback. One more tag per load. A repaired rollback leaves a complete load without records.
- **False gaps:** If a resumed load is gone, the gap stays even if all files were found, because the earlier follower may have stored a file that is now deleted (`TestRestoreFromBeforeARotationAndARestartIsNoGap`, an expected failure). The old checks often omitted that gap. One run with nine logs, two restores and frequent restarts listed 15 false gaps instead of 4.
- **Failed attempt:** A restart followed the tags of the closed loads transitively, and kept the gap only if a load without a predecessor was lost. That removed the false gap, but lost a deleted file without a gap: a commit without `--follow` removes the tag, and the remaining tags still lead to a load in the backup (`TestDeletedFileWithoutAClosedTagIsAGapAfterARestore`). It was undone.
- **Limit:** A follower that starts only after the restore knows just the backup. For it, a deleted file with late lines leaves the same directory and catalog as one without.
