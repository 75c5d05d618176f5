# A restore's fallback filled one of three equal disks

- **Found by:** A model tester of the core.
- **How it showed:** One of four workers got 403 from S3. The others ended at 96%, 52% and 62%, and the leader purged a dropped table.
- **Cause:** The [50% limit](restore-filled-a-small-disk.md) stalled on the failing worker, and the fallback then ignored all disks' sizes.
- **Fix:** The fallback keeps the sizes, and [excludes the failing worker](restore-kept-choosing-a-failing-worker.md).
- **Test:** `TestRestoreKeepsTheFillLimitWithoutAFailingWorker`.
- **Cost:** The disks stay within the limit, but are uneven: 80%, 78% and 52%.
