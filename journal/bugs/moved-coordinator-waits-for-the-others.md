# A coordinator at a new address served only once the leader had restarted

- **Found by:** a model, from a tester's lead.
- **Symptom:** It is not ready, so of three coordinators the next restart interrupts the catalog.
- **Cause:** Members call each other only at the addresses in their own `--join`.
- **Fix:** `shardstat set-addresses` gives the running members the new `--join`, so none has to restart. It is the same statement by the operator as a restart, with the same assumption that the old process has stopped.
  Unlike a restart, it checks that the new address answers and that no member reaches another process at the old one. The move is not automatic.
- **A bug of the first version:** In a trial with real processes, the new one started before the old one stopped, and panicked at the first heartbeat after the switch. It had satisfied the restart rule while the old one still acknowledged entries, so it lacked some that the leader counted for it.
  The command now makes a moved member repeat the restart rule before any other switches (`TestMovedCoordinatorCatchesUpWithWhatItsPreviousProcessAcknowledged`).
- **Failed attempt:** A probe carried its sender's address, and a member switched to it if the configured one did not answer. The moved coordinator then served at once. But a member cannot tell a dead process from one behind a cut link:
  with the old process still running, one member used each address, and both sides of a partition committed (`TestSecondProcessOfACoordinatorFormsNoSecondQuorum`). Only the operator knows that the old process has stopped, and says so with the new `--join`.
- **Automatic moves, reasoned and not built:**
  - *Raft's membership changes.* The address must take effect when its entry is appended, not when it is applied, and must revert with a truncation and survive compaction and copies. That changes the log format, and stored addresses then compete with `--join`.
  - *All other members switch in memory, before the new process votes.* A member that restarts with the old `--join` must then learn the move from the others. That also undoes an operator's move back, unless moves have epochs, and delayed requests then need a compare-and-set. It is a second consensus protocol, to save one command.
  - *The moved member pulls the log and does not vote.* It would serve, but the next restart would still interrupt the catalog.
- **Test:** `TestCoordinatorServesAtANewAddressBeforeTheOthersRestart` now includes the command, and also requires that the moved member completes a quorum. `TestSecondProcessOfACoordinatorFormsNoSecondQuorum` also requires a refusal.
