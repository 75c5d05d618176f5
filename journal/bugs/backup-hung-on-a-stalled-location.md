# A stalled response hung a backup

- **Found by:** a model tester of the operator's tools.
- **How it showed:** A backup of 2 MB still ran after 345 s.
- **Cause:** Only the wait for a response's header had a timeout.
- **Fix:** Every call of a location, also of a mounted directory, fails after a minute without a byte, and the task is repeated.
- **Test:** `TestOnlyIdleCallsTimeOut`, `TestEveryLocationHasTheIdleTimeout`.
- **Cost:** One more copy in memory per read, and an fsync per 16 MiB in a directory. A call on a hung mount keeps its thread.
