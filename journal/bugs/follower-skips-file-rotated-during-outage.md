# A follower skipped a file that was rotated during an outage

- **Found by:** a model tester of the loader.
- **How it showed:** With `olddir` and two rotations while the cluster was paused, 300 of 400 lines were stored, and no gap was listed.
- **Cause:** The goroutine that looked for files was blocked in a retry, and later files were searched for only at a start.
- **Fix:** A watcher opens each file that has the live name, ten times a second, and never calls the cluster. Before it closes a load, the follower also searches for later files. If the watcher was paused and the load's file is gone, that is a gap. So is a corrupt archive, which had only a notice.
- **Test:** `TestFollowerStoresFilesRotatedDuringAnOutage`, `TestFollowerFindsFilesRotatedBetweenTwoChecks`, `TestFollowerListsACorruptArchiveAsAGap`, `TestFollowStoresEachRecordOnceThroughOutagesWithUnfamiliarNames`.
- **Cost:** One listing of the log's directory tree per rotation. A file that is deleted during an outage keeps its disk space until it is stored.
