# A gap is listed after another follower has stored its file

- **Found by:** a model tester of the loader.
- **How it showed:** `--follow access.log access.log.80` restarted after a rotation with `olddir`. Every row was stored, but a gap stayed listed in 2 of 24 runs.
- **Cause:** Each follower takes the other log's rotated file for a gap, because that file is not fully loaded. The other follower removes the gap when it stores the file, unless the gap is listed later.
- **Fix:** In the poll that finds such a file and in the next ten, the follower removes its gap if a complete load has every byte of the file, and the file is unchanged. One check after `storeGap` is not enough, because the other follower may identify the file before the gap is listed and commit after that. On real processes, the gap stayed listed in 2 of 40 runs before the fix and in 0 of 40 with it; the new check removed it in two of those.
- **Cost:** Up to eleven more catalog requests for each such gap, and as many reads of its file if a complete load begins like it.
- **Limit:** The gap stays listed if it coincides with the other follower's first commit, and that load takes more than ten polls to complete. `loads --accept` clears it.
- **Test:** `TestRestartedFollowerListsNoGapForAFileThatAnotherFollowerStoresConcurrently`, `TestUnclaimedGapIsRemovedOnlyIfALaterCommitHasTheWholeFile`.
