# The follower of a pipe without a commit did not wait for a restore

- **Found by:** a model tester of the loader.
- **How it showed:** A pipe got its first records during an outage. Its follower exited between `init` and `restore`, or created the table, which blocked the restore.
- **Cause:** It [retried](pipe-follower-exited-during-a-restore.md) only after its first commit, and never fetched the table for an empty pipe.
- **Fix:** It retries once it has seen the table, and fetches that every ten polls until then.
- **Test:** `TestFollowerOfAPipeWithoutARecordWaitsForARestore`.
