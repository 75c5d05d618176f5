# A request that panicked could keep a lock

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** Found by reading: later users of the lock would wait forever. A panic while a closed segment file was reopened ended the process with "unlock of unlocked mutex".
- **Cause:** Critical sections unlocked without `defer`, and a node recovers from the panic of a request.
- **Fix:** A first fix converted eight sections by hand and left about forty. Now every section of a node's code defers its unlock, directly or through `panics.RunLocked`, unless it only assigns variables and fields. A lint test enforces that. Ending the process instead was rejected: the same request would end every node that it reaches.
- **Test:** `TestPanicCannotLeaveAMutexLocked`, `TestPanicReleasesTheLockOfTotals`, `TestLimitedReaderIsUsableAfterAPanicInItsReopening`
- **Costs:** None measured. The state that a panicking section has changed in part stays so.
