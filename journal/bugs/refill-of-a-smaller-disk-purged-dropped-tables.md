# The refill of a smaller disk purged dropped tables

- **Found by:** a model tester of the storage.
- **How it showed:** A worker with 70 MB restarted on an empty disk of 64 MiB. Repairs filled it to 96% beside three almost empty disks, and `undrop` of a table that was dropped seconds before returned 404.
- **Cause:** Only the planner applied the limit of 80%, to estimated sizes, and only when it added a copy. The copies of a replaced disk stay assigned.
- **Fix:** The worker knows the real sizes, and refuses a new copy that would pass the limit together with its running fetches. The catalog then picks another target, or counts the extent as waiting for space.
  A copy of which the worker has files is exempt, or damage on a disk that appends have filled to 81% could not be repaired in place. So is a restore, which plans its own space.
  The refusal has its own flag in the heartbeat: the existing one starts the early purge on a disk that is 90% full. A check in the planner was not built, because its estimate can be wrong by the compression ratio.
- **Test:** `TestCopyThatOverfillsAReplacedDiskGoesToAnotherWorker`, `TestCopyThatOverfillsItsOnlyTargetWaitsForSpace`.
- **Cost:** A copy that fits only between 80% and 96% of its only target is not made. For a minute after a refusal, the worker is assigned no further copy.
