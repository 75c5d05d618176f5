# Open: commands do not leave a coordinator that reaches no worker

- **Found by:** a model, from a tester's lead.
- **Symptom:** The query fails at its timeout, although another coordinator could answer.
- **Cause:** The coordinator cannot tell its own partition from an outage of the workers, and clients do not repeat a query that has used up its timeout.
- **Fix:** None.
- **Test:** `TestScenarioClientsLeaveACoordinatorThatReachesNoWorker` expects the failure.
