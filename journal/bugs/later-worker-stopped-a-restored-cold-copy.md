# A worker that was added after a cold copy stopped the restored coordinators

- **Found by:** a model tester of the operator's tools.
- **Symptom:** All coordinators reported that a recovery had replaced them.
- **Cause:** [The fence](replaced-coordinators-kept-serving.md) took the generation of any caller as proof.
- **Fix:** Only a worker in the coordinators' roster stops them. Any other caller of a later generation is refused.
- **Test:** `TestUnknownWorkerOfALaterGenerationIsRefusedAndStopsNoCoordinator`.
- **Cost:** Such a worker joins only with an empty directory.
