# A leader resigned for a follower that no worker could call

- **Found by:** a model tester, in [the rule of twice as many workers](leader-with-one-worker-did-not-resign.md), before its release.
- **How it showed:** No worker could open a connection to a follower, and the leader lost its links to two of four workers. It resigned, and no batch was stored for the remaining 93 s.
- **Cause:** The comparison counted only calls to workers, but a commit needs the other direction. The new leader stayed, because each worker that could call no coordinator reset its count of three answers.
- **Fix:** Before a leader resigns, each candidate has the sample call it back, and only those workers count. A worker that can call no coordinator now counts like a stopped one. That alone would let one worker depose a leader that two can call, so the leader then asks all workers, and resigns only for a member that more of them can call. Callbacks in every round were rejected: they lack the allowance for a link that is busy with a large reply, so load could lower the leader's own count.
- **Test:** `TestLeaderStaysIfNoWorkerCanCallAFollower`, `TestLeaderResignsAlthoughSomeWorkersCanCallNoCoordinator`, `TestLeaderStaysIfFewerWorkersCanCallAFollower`
- **Cost:** None in a healthy cluster. A resignation waits up to 2 s longer if a worker is silent. While most workers are down and some can call only a follower, every worker is asked at most once in 3 s.
