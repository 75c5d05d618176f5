# An export restarted a subquery that took over 2 s

- **Found by:** a model tester of the clients.
- **Symptom:** A subquery of 15 s was canceled after 2, 4 and 8 s, and the export failed with "no catalog leader answered".
- **Cause:** The binding, which runs the subqueries, had the attempt timeouts of short catalog calls.
- **Fix:** `CallLongRunning` never restarts an attempt for being slow; hedging still finds a new leader. The leader applies the statement's timeout, and its error reaches the client.
- **Test:** `TestSlowSubqueryRunsOnce`, `TestLongRunningCallLeavesAPausedLeader`.
- **Cost:** Without any leader, the binding fails 2 s after the timeout.
