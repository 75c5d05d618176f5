# Open: a completed move counts again after a respelling, and a pending one does not after another move

- **Found by:** two model testers, on real processes.
- **How it showed:** All coordinators moved, and later changed to host names. The move of one then failed while a worker was stopped, like that of a majority.
  Conversely, `set-addresses` failed for two stopped workers after a move of all, and succeeded after one coordinator had moved again. Those workers then committed 78 batches to the previous processes.
- **Cause:** The address table records that `set-addresses` has confirmed a move, which precedes its wait for the workers. Nothing records that this wait has succeeded, so the command infers it from the last confirmation.
- **Failed attempt:** An epoch inherited `HasMoved` only from an unconfirmed one. That ended the false failure, but a respelling after a failed command then made it succeed, and 78 of 90 rows were lost. It was undone, because a false failure loses nothing.
- **Not tried:** Recording the success in the table, which would fix both. Each change of the table restarts the replicas, and there was no time to test one more.
- **Test:** `TestMajorityMoveStillNeedsAStoppedWorkerAfterARespelling`; expected to fail: `TestMajorityMoveStillNeedsAStoppedWorkerAfterAnotherMove`, `TestMoveOfOneMemberNeedsNoWorkerAfterACompletedMoveAndARespelling`.
- **Cost:** The false failure, which the undone attempt had removed.
