# A worker with a hung disk never exited

- **Found by:** A model tester of writes under faults.
- **How it showed:** A worker on a stopped FUSE mount still ran 40 s after SIGTERM, or after another process had taken its name.
- **Cause:** The shutdown waited for goroutines in system calls, which cannot be canceled.
- **Fix:** A worker or a coordinator exits with an error if its shutdown takes more than 25 s.
- **Second fix:** An evicted worker started that timeout only after its session had ended, which waits for a blocked deletion. The session now reports the eviction at once. A model found this while it wrote the tests on real processes.
- **Tests:** `TestExitTimeoutEndsOnlyABlockedShutdown`, `TestEvictionIsReportedWhileADeletionHangs`. On real processes, with a read that blocks on a FIFO: `TestWorkerWithAHungDiskExitsAfterSIGTERM`, `TestWorkerWithAHungDiskExitsAfterItsEviction`, and, during the start, `TestCoordinatorWithAHungDiskExitsAfterSIGTERM`.
- **Cost:** A shutdown that is merely that slow ends like a crash.
