# A removed worker stopped the restored coordinators

- **Found by:** a model, from a tester's lead.
- **Symptom:** A worker was removed before a cold copy, and joined again after a later recovery. When the copy was restored, that worker made the coordinators report that a recovery had replaced them.
- **Cause:** [Only a worker in the roster](later-worker-stopped-a-restored-cold-copy.md) stops a coordinator, but the roster keeps the names of removed workers.
- **Fix:** A removed worker counts as an unknown one, both when it registers and when the leader asks the down workers for their generations.
- **Test:** `TestRemovedWorkerOfALaterGenerationIsRefusedAndStopsNoCoordinator`.
