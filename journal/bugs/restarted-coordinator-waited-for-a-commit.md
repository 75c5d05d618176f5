# A restarted coordinator stayed unavailable in an idle cluster

- **Found by:** a model tester.
- **How it showed:** With one of five coordinators down, another that restarted answered 503 for up to a minute, and claimed to need a leader.
- **Cause:** It asked for a barrier only if the member with the freshest log could commit. Without commits all logs are equal, and the tie went to its own report.
- **Fix:** The source of the barrier is the freshest other member that leads or follows a leader. The copy must still reach the freshest reported position, and take the highest term. The second proof of the restart rule does not depend on who forwards the barrier.
- **Test:** `TestRestartedMemberWithACurrentLogRequestsABarrier`, `TestRestartedMemberOfAnIdleClusterRejoinsWhileAnotherIsDown`.
- **Cost:** None.
