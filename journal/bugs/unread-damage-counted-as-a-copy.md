# Unread damage counted as a copy after a start

- **Found by:** the journal and the documents.
- **How it showed:** A file was damaged while its worker was down. `status` showed two copies, and the replacement of the other disk lost records.
- **Cause:** A start verified only 16 MiB. The history checker failed on that, and was given `--scrub-interval 1s` while the guarantee was narrowed. A scrub that fell into an outage, or met a lack of descriptors, waited another day.
- **Fix:** A start reads all copies in the background, newest first. The catalog stores for each worker the extent ID below which its copies are unverified. Those count as under-replicated, and justify no removal of another copy or of a worker. The scrubber retries, and follows the monotonic clock. The history checker uses the default interval.
- **Test:** `TestDamageOfALargeFileOnAStoppedWorkerIsRepairedBeforeTheStatusCountsIt`, `TestCopyCountsOnlyOnceARestartedWorkerHasReadIt`, `TestDrainGivesUpNoCopyForAnUnverifiedOne`, `TestDownWorkerIsNotRemovedForAnUnverifiedCopy`.
- **Cost:** Each start reads the whole disk and evicts its files from the operating system's cache. At the limit of 256 MiB/s under queries, 620 GB take 39 minutes (computed), for which drains of its partners wait. Keeping the progress in heartbeats was rejected: every election would have made all extents unverified.
