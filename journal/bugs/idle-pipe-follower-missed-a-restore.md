# The follower of an idle pipe missed a restore

- **Found by:** a model tester of the loader.
- **How it showed:** After a restore and SIGTERM, it exited with 0, and 100 of 200 lines were missing.
- **Cause:** Only the conflict of a new line revealed the rollback.
- **Fix:** It compares its offset with the catalog's every ten polls and at the stop. A stop during a restore, or while the table does not exist, exits with 1.
- **Test:** `TestStoppedFollowerOfAnIdlePipeStoresItAgainAfterARestore`, `TestFollowerOfAPipeFailsIfItStopsWithoutItsTable`.
- **Cost:** One catalog read every 10 s. An unreachable cluster delays the stop by 2 s.
