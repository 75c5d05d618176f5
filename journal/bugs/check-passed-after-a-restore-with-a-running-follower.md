# The check before billing passed for seconds after a restore

- **Found by:** a model tester.
- **How it showed:** The follower of an idle log ran through a restore that lost 100 of its 200 lines. `loads --check` exited with 0 for 7 s.
- **Cause:** The backup had the follower's recent heartbeat, and new heartbeats did not depend on its comparison with the catalog, which runs in every tenth poll. The lease of a pipe and the caught-up time of a partition were restored in the same way.
- **Fix:** A restore invalidates all three. A heartbeat names the epoch of the follower's last comparison, and only the current one confirms a restored follower. Marking it until any heartbeat would not do, since one from before the restore is retried through the outage. In a new epoch the follower now compares all its loads at once, instead of one in each comparison. Ending the leases exposed another bug: a pipe never cleared its placeholder again if the backup had it, so that stayed listed. It now looks for it in each check for a rollback.
- **Test:** `TestRestoredFollowerIsListedUntilItHasStoredTheLostLines`, `TestOnlyAHeartbeatOfTheCurrentEpochConfirmsARestoredFollower`, `TestRestoreEndsLeasesAndResetsTheCaughtUpTime`, `TestRestoreBeyondTheTailOfAPipeIsAGap`
- **Cost:** One listing of the log's loads in each epoch, and one request less in every other comparison. A pipe makes one more request every 10 s. The check fails for about 10 s after a restore that has lost nothing.
