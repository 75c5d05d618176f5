# Health checks in two logs stopped a follower

- **Found by:** a model tester of the loader.
- **Symptom:** A busy site's log was skipped as a copy of an idle site's.
- **Cause:** It contained most records of the idle log.
- **Fix:** For a follower, a load of another path counts only with equal `--set` values, and with common runs of records or most records of both files in common. The cost: a followed copy at another path with other `--set` values is stored.
- **Test:** `TestFollowersStoreTwoLogsWithTheSameHealthChecks`
