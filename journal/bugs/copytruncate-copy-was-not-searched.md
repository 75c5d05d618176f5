# A running follower missed the copy of a truncated log

- **Found by:** a model tester of the loader.
- **Symptom:** Lines that were written and copied to `olddir` between two polls stayed out while the log was empty, and were lost if the rotation deleted the copy. So was a copy that was deleted right after an outage.
- **Cause:** The search waited for the next row. A load was forgotten if its file was truncated during its first commit.
- **Fix:** The follower searches whenever a live file without a row changes, remembers the naming scheme and that load, and counts a truncation while it is blocked as unwatched.
- **Test:** `TestUnseenCopyIsLoadedWhileTheLogStaysEmpty`, `TestFollowerAgreesWithTheRotationModel`
- **Cost:** Another listing of the directory per rotation.
