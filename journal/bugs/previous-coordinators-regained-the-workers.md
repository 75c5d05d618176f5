# Previous coordinators regained the workers

- **Found by:** a model tester of the first fix for moved coordinators.
- **How it showed:** All coordinators moved, and the previous machines rebooted. 86 of 161 acknowledged batches remained.
- **Cause:** A worker never dropped an address, and its calls had no address epoch.
- **Fix:** It [drops replaced addresses, and refuses earlier epochs](../address-epochs.md#workers). `set-addresses` fails while the previous processes have a quorum. It also fails until every worker has stored the move. Before it succeeds, [no fix is possible](../address-epochs.md#a-worker-that-misses-the-move-of-a-majority) for a worker that has missed the move.
- **Test:** `TestRandomCopiesAndPreviousCoordinatorsGetNoCommitOfAWorker`, `TestWorkerThatReturnsToItsFirstJoinRefusesThePreviousCoordinator`, `TestWorkerWithAnOutdatedJoinIgnoresACopyAtTheFormerAddress`, `TestSetAddressesSucceedsOnceEveryWorkerRefusesThePreviousQuorum`; expected to fail: `TestWorkerThatHasMissedAMoveCommitsNothingToThePreviousQuorum`.
- **Cost:** One byte in each call to the leader.
