# A restore needs space for an extent's logs and their segments at once

- **Found by:** A model, as a lead.
- **How it showed:** In a test, a backup with a log of 16 KB failed with ENOSPC on two disks of 31 KB, although the restored copy takes 23 KB.
- **Cause:** A worker downloads all logs of an extent, builds their segments, and only then deletes the logs. The plan counts only the size of the logs.
- **Still open:** No fix was built (`TestRestoreOfALogNeedsOnlyTheSpaceOfItsSegment`). A better estimate would not help here, since a refused copy already moves to a disk with space (`TestRestoreMovesALogThatADiskCannotConvert`). The worker would have to build the segments without storing the logs. The restore fails with an error, and loses nothing.
