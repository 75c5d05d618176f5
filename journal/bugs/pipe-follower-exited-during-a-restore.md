# The follower of a pipe exited during a restore

- **Found by:** a model tester of the operator's tools.
- **How it showed:** A pipe got lines between `init` and the end of `restore`. Its follower exited with 1, and the table had 1,000 of 2,010 records, without a gap.
- **Cause:** Only the follower of a file retried after the refusal of a restore or a missing table.
- **Fix:** The follower of a pipe retries too, even if the pipe has ended. It also checks for a rollback at that end, as it did at a stop.
- **Test:** `TestFollowerOfAPipeWaitsForARestore`.
- **Cost:** After `DROP TABLE` it waits until the table exists again or it is stopped.
