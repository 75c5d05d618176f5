# A leader that no worker could call stopped all writes

- **Found by:** A model tester of the core under faults.
- **How it showed:** With a firewall that dropped only the workers' calls to the leader, every worker was down and no write succeeded, while the leader stayed ready.
- **Cause:** A coordinator tested only the calls that it makes itself.
- **Fix:** While most workers are down, the leader asks them in turn to call every coordinator. It resigns after three answers that name another coordinator but not the leader. Resigning on silence alone was rejected, because workers that are starting or reach no coordinator would make the leadership rotate.
- **Test:** `TestLeaderThatNoWorkerCanCallResigns`, `TestLeaderStaysIfWorkersCanCallNoCoordinator`.
- **Cost:** One call per second while most workers are down. Writes stop until the workers are marked down and three have answered.
