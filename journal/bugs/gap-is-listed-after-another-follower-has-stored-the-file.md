# A gap is listed after another follower has stored its file

- **Found by:** a model tester of the loader.
- **How it showed:** `--follow access.log access.log.80` restarted after a rotation with `olddir`. Every row was stored, but a gap stayed listed in 2 of 24 runs.
- **Cause:** Each follower takes the other log's rotated file for a gap, because that file is not fully loaded. The other follower removes the gap when it stores the file, unless the gap is listed later.
- **Open:** No fix was attempted. No row is lost or doubled, and `loads --accept` clears the gap. A fix could repeat the check of `maybeAddUnclaimedFile` after `storeGap`.
- **Test:** `TestRestartedFollowerListsNoGapForAFileThatAnotherFollowerStoresConcurrently`, an expected failure.
