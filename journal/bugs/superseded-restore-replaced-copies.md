# A superseded restore replaced published copies

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After the second of two restores had succeeded, every query failed with `shard_unavailable`.
- **Cause:** Only the catalog's commands named the attempt.
- **Fix:** A worker runs one request per extent at a time, confirms its attempt with the catalog first, and cancels the requests of earlier attempts.
- **Test:** `TestSupersededRestoreLeavesThePublishedCopies`, `TestSupersededRestoreChangesNoCopy`, `TestLaterRestoreCancelsAndAwaitsTheEarlierOne`.
- **Cost:** Two reads of the catalog per copy.
