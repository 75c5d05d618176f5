# A restore onto nearly full disks failed after a permanent worker failure

- **Found by:** A model tester of the core.
- **How it showed:** Each of four disks had 76% of the backup's size, and one worker was killed during the restore. The restore failed, although three such disks suffice.
- **Cause:** Fetched copies never moved, and the worker with free space may already hold the other copy of each pending extent.
- **Fix:** If the pending copies have no plan and all copies together have one, the restore starts a new attempt, at most twice. That attempt [deletes the copies that it assigns elsewhere](failed-restore-filled-the-disks.md). It starts only if no later restore has.
- **Also fixed:** A second planner moved the copies that a worker had refused for lack of space, and could choose an excluded worker. Refusals are now a constraint of the one plan.
- **Tests:** `TestRestoreFitsTheRemainingDisksAfterAPermanentWorkerFailure`, `TestRestartedAttemptDoesNotReplaceALaterRestore`, `TestRefusedCopyDoesNotMoveToAnExcludedWorker`.
- **Cost:** The new attempt verifies or fetches every copy again; not timed.
- **Rejected:** To move copies within an attempt. A delayed deletion could then remove a copy that was fetched again and published. To always forget the refusals in the new attempt: on six nearly full disks of unequal size, 13 of 15 restores succeeded that way, 16 of 16 with the refusals, and 0 of 5 without a new attempt. Each variant had its own backup.
