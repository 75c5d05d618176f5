# A worker that no node could call counted as a copy

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Workers with a wrong `--advertise-host` were `up`. Drains moved all data to them, and every query failed.
- **Cause:** Heartbeats and repairs are calls that the worker makes, so nothing tested its address.
- **Fix:** The leader calls the address before it registers a worker, and then every 10 s. After one failure the worker's copies justify no removal by the planner, and after three it is down.
- **Test:** `TestWorkerThatCannotBeCalledIsNotRegistered`, `TestWorkerThatCanNoLongerBeCalledIsDown`, `TestLeaderThatCanCallNoWorkerMarksNoneDown`.
- **Cost:** 100 small calls a second at 1,000 workers. A worker does not start while the leader cannot call it. If most checks fail at once, no worker becomes down, because the leader is the likelier cause.
