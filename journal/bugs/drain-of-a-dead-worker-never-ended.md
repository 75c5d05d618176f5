# The drain of a dead worker never ended

- **Found by:** a model tester of the operator's tools.
- **How it showed:** `drain` kept waiting after the data was elsewhere.
- **Cause:** It waited for 0 copies, but those of a down worker stay in the catalog.
- **Fix:** A draining worker that is down is `drained` once it could be removed.
- **Test:** `TestDrainOfADeadWorkerEndsOnceItsDataIsElsewhere`.
- **Cost:** None.
