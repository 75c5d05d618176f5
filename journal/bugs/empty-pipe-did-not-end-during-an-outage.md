# The follower of an empty pipe did not exit during an outage

- **Found by:** a model tester of the loader.
- **How it showed:** With a stopped cluster, `sleep 2 | ingest --follow -` still ran 15 s after the end of the pipe.
- **Cause:** A regression of the [fetch of the table for a pipe without a record](pipe-follower-without-a-commit-missed-a-restore.md), which retried without a limit.
- **Fix:** The end of the pipe cancels that fetch.
- **Test:** `TestFollowerOfAnEmptyPipeExitsAtItsEndDuringAnOutage`.
