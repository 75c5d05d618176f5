# A waiting drain ignored its cancellation while the worker was down

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `drain` kept waiting after `drain --cancel`.
- **Cause:** It inferred the cancellation from the state, which is `down` in both cases.
- **Fix:** The status has `draining` for each worker.
- **Test:** `TestWaitingDrainOfADownWorkerEndsWhenCanceled`.
- **Cost:** None.
