# A worker's restart during a restore filled the small disks

- **Found by:** A model tester of the core.
- **How it showed:** The worker with the only large disk was down for 10 s. The others reached 95% or more, and the leader purged a dropped table. After 25 s, the restore failed.
- **Cause:** No plan existed without the down worker, so the others fetched until they refused.
- **Fix:** From the 85% limit upward, the plan also tries the workers that are down, with no limit for an unmeasured disk. If it uses one, all fetches wait for up to 5 minutes. Each incarnation is measured, since its disk may be another one.
- **Failed attempt:** Waiting only for measured workers missed one that was down when the restore or its coordinator started.
- **Tests:** `TestRestoreWaitsForADownWorkerWithALargeDisk`, `TestRestoreWaitsForAWorkerThatIsDownFromTheStart`, `TestRestoreMeasuresTheDiskOfEachIncarnation`.
- **Cost:** If that worker never returns, the restore takes 5 minutes longer, and can then fill the other disks. Until the leader marks an unmeasured worker down, the others fetch as if its disk had no limit.
