# The follower of a log without records was listed as stopped

- **Found by:** a model tester. No release has the bug.
- **How it showed:** The live file had only a byte-order mark, an empty gzip member or a UTF-16 header, and `loads --check` exited with 1.
- **Cause:** A file whose last raw byte was no line feed counted as ending within a line, which [suppresses the heartbeat](blocked-follower-passed-the-check.md).
- **Fix:** The decoded text after the byte-order mark is examined.
- **Test:** `TestFollowerRenewsItsHeartbeatOnlyIfItStoresRecordsOrHasNoPendingText`.
- **Cost:** One more read of the head of a file that has no record.
