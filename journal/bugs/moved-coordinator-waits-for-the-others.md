# Open: a coordinator at a new address serves only once the leader has restarted

- **Found by:** a model, from a tester's lead.
- **Symptom:** It is not ready, so of three coordinators the next restart interrupts the catalog.
- **Cause:** Members call each other only at the addresses in their own `--join`.
- **Fix:** None. Learning the address from a member's calls was rejected: two running processes with one name could then alternate as that member, without the restart rule.
- **Test:** `TestCoordinatorServesAtANewAddressBeforeTheOthersRestart` expects the failure.
