# A worker with a hung disk never exited

- **Found by:** A model tester of writes under faults.
- **How it showed:** A worker on a stopped FUSE mount still ran 40 s after SIGTERM, or after another process had taken its name.
- **Cause:** The shutdown waited for goroutines in system calls, which cannot be canceled.
- **Fix:** A worker or a coordinator exits with an error if its shutdown takes more than 25 s.
- **Test:** `TestExitTimeoutEndsOnlyABlockedShutdown` covers the timeout alone. The worker's SIGTERM was repeated on real processes.
- **Cost:** A shutdown that is merely that slow ends like a crash.
