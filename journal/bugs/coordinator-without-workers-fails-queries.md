# Commands did not leave a coordinator that reached no worker

- **Found by:** a model tester of SQL.
- **Symptom:** Each query failed at its timeout, although another coordinator could answer. `/readyz` was 200.
- **Cause:** The coordinator could not tell its own partition from an outage of the workers.
- **Fix:** Each coordinator calls one worker a second, and eight after a failure. After three rounds that fail while another coordinator's succeed, it is not ready, refuses statements with `catalog_unavailable`, and resigns if it leads.
- **Test:** `TestScenarioCoordinatorThatReachesNoWorkerYieldsToTheOthers`, `TestScenarioCoordinatorsStayReadyWhileAllWorkersAreDown`.
- **Cost:** One small call a second per coordinator.
