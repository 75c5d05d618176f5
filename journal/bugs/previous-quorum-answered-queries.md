# The previous processes of moved coordinators answered queries

- **Found by:** a model tester of the first fix for moved coordinators.
- **How it showed:** All coordinators moved, `set-addresses` succeeded, and the previous machines rebooted. They were ready, and counted 0 records where the cluster had 153.
- **Cause:** They have a quorum, and no member that knows of the move calls them. The workers refused to commit to them, but were never asked.
- **Fix:** A coordinator asks a sample of its workers before its first snapshot, and every second while all are down. It refuses while all that answer have recorded a move from its addresses.
  A check in the worker that drives a query was rejected: a query of the days after the move finds no extent, and needs no worker. A permanent stop, as for generations, was rejected too: a cold copy on the former machines gets the same answers until its own workers have registered.
- **Second fix:** A model tester got 10 of 30 rows from the previous process of a single coordinator with a listen address, and after a move during the upgrade from 0.4.0. Neither records a former address. A worker's answer now has its position, and one that the catalog lacks counts like a move (`TestRunningWorkerRefusesThePreviousProcessAfterAnUnconfirmedMove`).
- **Still open:** Previous processes that reach no worker, or have one that has missed the move, get the same messages as the original of a cold copy, so [no rule can stop them](../address-epochs.md#a-worker-that-misses-the-move-of-a-majority). One that kept running while it was cut off notices the move up to 2 s after it reaches a worker. Listings take no snapshot, and are not refused. Neither is `CREATE TABLE` until the workers are marked as down.
- **Test:** `TestPreviousQuorumAnswersNoQueryAfterItsWorkersHaveMoved`; expected to fail: `TestWorkerThatHasMissedAMoveCommitsNothingToThePreviousQuorum`.
- **Cost:** Up to 8 calls before the first snapshot of a process, which waits for the first answer, or 1 s if all those workers are silent.
