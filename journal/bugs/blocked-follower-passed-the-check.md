# A follower that stored nothing from a growing log passed the check

- **Found by:** a model tester.
- **How it showed:** After an unclosed quote of CSV or a truncated gzip member, 10 of 30 rows were stored, and `loads --check` exited with 0.
- **Cause:** Since [an idle log is no stale source](idle-log-was-a-stale-source.md), a heartbeat vouches for the log's records. Every poll that had opened the live file sent one.
- **Fix:** Each attempt records whether it has stored all of its view. A poll sends a heartbeat only if it has stored records, or no unfinished file that has been live has unstored text. A rule that required growth would miss a log that is idle behind the fault, as after a restart of the follower.
- **Test:** `TestFollowerRenewsItsHeartbeatOnlyIfItStoresRecordsOrHasNoPendingText`.
- **Cost:** The follower of a log that ends within a line for `--stale-after` is listed, and so is one whose live file is refused.
