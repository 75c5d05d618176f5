# A restore needed space for an extent's logs and their segments at once

- **Found by:** A model, as a lead.
- **How it showed:** In a test, a backup with a log of 16 KB failed with ENOSPC on two disks of 31 KB, although the restored copy takes 23 KB.
- **Cause:** A worker downloaded all logs of an extent, built their segments, and only then deleted the logs.
- **Fix:** A restore or repair builds the segments from the last batch to the first, and truncates a downloaded log once the batches of a build are in memory. It never truncates a local log. Keeping the copy as a log was not built: queries would need its segments in memory for as long as the disk is full.
- **Test:** `TestRestoreOfALogNeedsOnlyTheSpaceOfItsSegment`, `TestRestoreOfPrebuiltBatchesNeedsOnlyTheSpaceOfTheirSegments`.
- **Cost:** One truncation per build. On a nearly full disk, a prebuilt batch is held in memory during its build.
- **Limit:** The disk must still fit the logs, even if their segments are smaller. A copy that a disk refuses moves to another (`TestRestoreMovesALogThatADiskCannotConvert`).
