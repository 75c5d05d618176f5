# An exchange waited up to a minute for a relay with blocked links

- **Found by:** a model developer, on the simulated network.
- **How it showed:** An exchange took 5 s if a relay reached under half of its leaves, and 10 to 40 s if it reached neither copy of a task.
- **Cause:** Links were checked only after half of the children had finished. A relay without a copy answered its own pings, so only budgeted hedges and failure timeouts replaced it.
- **Fix:** The check also runs when progress has stalled, and a relay calls such copies through another worker; see [the design](../forwarded-leaves.md).
- **Test:** `TestExchangeAvoidsARelayThatReachesNoCopyOfATask`, `TestExchangeAvoidsARelayThatReachesFewLeavesOfItsRow`, `TestProfiledExchangeForwardsATaskWithSeveralSecondCopies`, `TestForwardingDoesNotDelayTheReportOfAnOutage`.
- **Cost:** More pings in an exchange whose tasks are uneven: 1,313 instead of 808 for 400 tasks of 5 s.
