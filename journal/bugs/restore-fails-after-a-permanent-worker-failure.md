# A restore onto nearly full disks fails after a permanent worker failure

- **Found by:** A model tester of the core.
- **How it showed:** Each of four disks had 76% of the backup's size, and one worker was killed during the restore. The restore failed, although three such disks suffice.
- **Cause:** Fetched copies never move, and the worker with free space may already hold the other copy of each pending extent.
- **Fix:** None was attempted, for lack of time. It would have to move fetched copies.
- **Test:** `TestRestoreFitsTheRemainingDisksAfterAPermanentWorkerFailure`, an expected failure of the planner alone. On a simulated cluster, the restore succeeded in some runs.
