# A well-compressed extent was never repaired

- **Found by:** a model tester, on real processes.
- **How it showed:** An extent of 70,896 bytes and 338 MB of records kept one copy beside disks with 67 MB free, and `status` blamed the disk space.
- **Cause:** The planner took a copy's size to be its raw bytes times the cluster's mean compression ratio.
- **Fix:** The leader asks the source for the size.
- **Test:** `TestCompressibleExtentIsRepairedOnAHalfEmptyDisk`. `TestDrainDoesNotFillADiskBeyondTheLimit` covers the opposite error, and fails on the earlier planner without the limit of the target.
- **Cost:** See [copy sizes](../copy-sizes.md).
