# A hung disk went unnoticed while its worker received batches

- **Found by:** a model tester, on real processes.
- **How it showed:** With a stopped FUSE mount, `status` showed the worker as `up` in 97% of the samples, and its copies were not replaced after 220 s.
- **Cause:** The compactor called `statfs` under a replica's mutex, which the heartbeat and the check of file headers need. The worker went down every 4 s, and each new extent brought it up again.
- **Fix:** The compactor measures the disk before it takes any mutex, also for day files. The heartbeat no longer opens quarantined files either.
- **Test:** `TestHungStatfsDoesNotBlockTheHeartbeat`, `TestWorkerNoticesEachKindOfHungCall`.
- **Cost:** One `statfs` for each pass of the compactor that has a pending copy.
