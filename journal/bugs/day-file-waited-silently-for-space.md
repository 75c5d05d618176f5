# A day file waited for disk space without a message

- **Found by:** a run with days of 10^8 records on one-core workers.
- **How it showed:** Two idle workers kept two pending compactions each for 15 minutes, built nothing, and logged nothing. Their disks had 18 GB free.
- **Cause:** A build needs 11 GB there, and must leave 8 GiB for new records. The refusal was correct, but silent.
- **Fix:** The worker logs it once for each copy, with the needed and the free bytes.
- **Test:** `TestBuildThatWaitsForDiskSpaceIsLoggedOnce`.
- **Cost:** None.
