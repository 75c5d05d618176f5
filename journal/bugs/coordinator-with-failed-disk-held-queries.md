# A coordinator with a hung or failed disk held every query

- **Found by:** a model tester of the clients' histories.
- **Symptom:** A command took its whole timeout before it tried the next coordinator. With a hung disk, the node was ready and listed as a follower.
- **Cause:** Only a leader watched its disk, and the client probed only `/healthz`.
- **Fix:** A follower whose write takes 3 s reports `recovering`. It stays in Raft, so that slow disks everywhere cost no quorum. After 10 s of a disk fault, a coordinator refuses statements at once. The client leaves a coordinator that is not ready if another is.
- **Test:** `TestFollowerWithStalledDiskIsNotReady`, `TestScenarioCoordinatorWithFailedDiskRefusesQueriesAtOnce`, `TestQueryLeavesACoordinatorThatIsNotReadyOnlyForAReadyOne`.
- **Cost:** One more probe every 2 s of a request.
