# A load waits on a worker that reaches no other worker (open)

- **Found by:** the model that fixed [the wait on a worker without a leader](client-waited-on-a-worker-without-the-leader.md).
- **How it showed:** A load waits 10.5 s, until the worker refuses the batch with 503. Nothing is lost.
- **Cause:** A client leaves only a worker that refuses or is not ready, and readiness depends only on the leader's replies.
- **Fix:** None was tried. A worker that is unready without a partner would also be unready for queries, and in a cluster of two whenever the other is down. An earlier refusal would fail batches that now outlast a partner's restart.
- **Test:** `TestBatchLeavesAWorkerThatReachesNoOtherWorker` expects the failure.
- **Attempts:** There was no time to try a fix for the open case before release 0.5.0.
