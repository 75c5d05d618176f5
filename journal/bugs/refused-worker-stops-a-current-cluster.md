# Open: one refused worker stops the writes of a current cluster

- **Found by:** a model tester, in [the fix for a copy that admitted other workers](refused-copy-admitted-other-workers.md). Release 0.4.0 keeps writing.
- **How it showed:** A worker was down during a rollback of all coordinators, which later changed to host names. When it started, the others acknowledged 0 batches in 10 s instead of 96. No coordinator logged the cause.
- **Cause:** A refusal shows that the worker and the catalog have different histories, but not which one the operator has abandoned. The leader assumes its own.
- **Decision:** The stop stays, because it loses nothing and prevents a loss if the catalog is the outdated side. The leader now logs the worker and the remedy. Clients still get the error of a missing leader; there was no time to try another code for a commit.
- **Related:** A single coordinator with a listen address takes any change of a worker's `--join` for a move, so a rollback with a respelled `--join` is refused. A cold copy's coordinators are not ready beside their original until one of their own workers starts; there was no time to try a fix for either.
- **Test:** `TestWorkerThatHasMissedARollbackDoesNotStopTheOthers` and `TestCoordinatorOfAColdCopyAnswersBeforeItsWorkersStart` expect the failures.
- **Cost:** One log line for each refused start.
