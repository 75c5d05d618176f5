# Previous coordinators regained the workers

- **Found by:** a model tester of the first fix for moved coordinators.
- **How it showed:** All coordinators moved, and the previous machines rebooted. 86 of 161 acknowledged batches remained.
- **Cause:** A worker never dropped an address, and its calls had no address epoch.
- **Fix:** It [drops replaced addresses, and refuses earlier epochs](../address-epochs.md#workers). `set-addresses` fails while the previous processes have a quorum. Still open: a worker that has missed the move cannot tell them from the original of a cold copy.
- **Test:** `TestRandomCopiesAndPreviousCoordinatorsGetNoCommitOfAWorker`, `TestWorkerThatReturnsToItsFirstJoinRefusesThePreviousCoordinator`, `TestWorkerWithAnOutdatedJoinIgnoresACopyAtTheFormerAddress`; expected to fail: `TestWorkerThatHasMissedAMoveCommitsNothingToThePreviousQuorum`.
- **Cost:** One byte in each call to the leader.
