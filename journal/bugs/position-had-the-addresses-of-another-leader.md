# A worker's position had the addresses of another leader

- **Found by:** a model tester, on real processes.
- **How it showed:** After a change to host names, a rollback in place stopped all running workers. After a move without `set-addresses`, workers returned to the previous processes, and 48 of 78 batches were lost. An outdated copy of a single coordinator with `0.0.0.0` in its `--join` was accepted on another machine.
- **Cause:** The worker hashed the addresses of its registration, although later leaders had others. A listen address has the same hash everywhere.
- **Fix:** The leader sends [its own hash](../term-ids.md#whose-addresses) with each position. For a listen address, a restarted worker compares its `--join` with the previous one.
- **Test:** `TestRunningWorkerAcceptsARollbackAfterARespelling`, `TestRunningWorkerRefusesThePreviousProcessAfterAnUnconfirmedMove`, `TestWorkerRefusesAnOutdatedCopyOfACoordinatorWithAListenAddress`; expected to fail: `TestWorkerAcceptsARollbackUnderALeaderWithAnotherSpelling`.
- **Cost:** Up to 10 bytes and one hash of the addresses in each reply to a heartbeat or a commit.
