# A worker's restart during a restore filled the small disks

- **Found by:** A model tester of the core.
- **How it showed:** The worker with the only large disk was down for 10 s. The others reached 95% or more, and the leader purged a dropped table. After 25 s, the restore failed.
- **Cause:** No plan existed without the down worker, so the others fetched until they refused.
- **Fix:** From the 85% limit upward, the plan also tries the measured workers that are down. Their copies stay pending for up to 5 minutes.
- **Test:** `TestRestoreWaitsForADownWorkerWithALargeDisk`.
- **Cost:** If that worker never returns, the restore takes 5 minutes longer. A worker that is down from the start has no known size, so the restore does not wait for it.
