# Open: a coordinator at a new address serves only once the leader has restarted

- **Found by:** a model, from a tester's lead.
- **Symptom:** It is not ready, so of three coordinators the next restart interrupts the catalog.
- **Cause:** Members call each other only at the addresses in their own `--join`.
- **Fix:** None.
- **Failed attempt:** A probe carried its sender's address, and a member switched to it if the configured one did not answer. The moved coordinator then served at once. But a member cannot tell a dead process from one behind a cut link:
  with the old process still running, one member used each address, and both sides of a partition committed (`TestSecondProcessOfACoordinatorFormsNoSecondQuorum`). Only the operator knows that the old process has stopped, and says so with the new `--join`.
  A safe change without that needs Raft's membership changes, with a new member ID for each address.
- **Test:** `TestCoordinatorServesAtANewAddressBeforeTheOthersRestart` expects the failure.
