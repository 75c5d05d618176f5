# The check before billing missed a stopped follower

- **Found by:** a model tester.
- **How it showed:** It passed for any time while another log of the host was followed.
- **Cause:** Only the newest record of a whole source was checked, and an idle log has old records too.
- **Fix:** A follower of a log or a bucket prefix sends a heartbeat after its polls, and is listed once that is older than `--stale-after`. See [signs of missing records](../missing-record-signs.md).
- **Test:** `TestOnlyAFollowerThatFinishesPollsRenewsItsHeartbeat`, `TestCheckFailsUntilAStoppedFollowerIsAccepted`, `TestScenarios/heartbeat`
- **Cost:** One catalog command for each followed log every 5 s.
