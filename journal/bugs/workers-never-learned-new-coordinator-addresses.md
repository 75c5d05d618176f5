# Running workers never learned the coordinators' new addresses

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After the last coordinator at an old address had moved or failed, all workers were down and writes got 503, although the catalog had a leader.
- **Cause:** A worker learned addresses only when it registered, or from a redirect.
- **Fix:** The leader [sends the list](../address-epochs.md#workers) to each running worker until that has stored it.
- **Test:** `TestRunningWorkerLearnsAndKeepsTheAddressOfItsOnlyCoordinator`.
- **Cost:** One call per worker for each new leader, move and registration; one a second for a worker that is down and has not got it.
