# A removed worker rejoined after a recovery

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A worker that was removed but still ran accepted batches again after a change of the coordinators.
- **Cause:** Every worker registers again after a recovery, and each registration ended the removal.
- **Fix:** A registration names its process, and only another process ends the removal.
- **Test:** `TestRemovedWorkerStaysRemovedUntilItRestarts`.
