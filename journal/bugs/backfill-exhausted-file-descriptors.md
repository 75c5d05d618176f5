# A backfill on many shards exhausted the file descriptors

- **Found by:** a model tester.
- **How it showed:** With a limit of 1,024, 30 shards of 60 days each made batches fail with `disk_unavailable`.
- **Cause:** Every open extent held the descriptor of its log.
- **Fix:** A worker keeps 128 logs open, and closes the others after each sync.
- **Test:** `TestSyncedFilesOverTheLimitReleaseTheirDescriptors`.
- **Cost:** Four more system calls per group on those logs; not measured.
