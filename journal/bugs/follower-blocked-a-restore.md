# A running follower blocked a restore

- **Found by:** a model tester of the loader.
- **Symptom:** It created its table in the empty cluster, so the restore was refused.
- **Cause:** Each retry after `not_found` identified the file again, which creates a missing table.
- **Fix:** A follower that has seen its table creates neither it nor its table of rejects while it is missing.
- **Test:** `TestFollowerCreatesNoTableInAClusterThatAwaitsARestore`
- **Cost:** After `DROP TABLE` it waits until the table exists again.
