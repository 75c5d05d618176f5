# Open: `set-addresses` on a copy of a running cluster can take its workers

- **Found by:** a model developer, while fixing the same loss for an original that answers.
- **How it showed:** In a simulation, the command on a copy of the coordinators succeeded because it could not reach the original, and the worker committed to the copy. 0.4.0 redirected no worker.
- **Cause:** The copy was made while the worker ran, so it has the worker's process ID. To the command, it is a move of all coordinators from machines that are down.
- **Fix:** None. A worker could refuse the list while its own leader answers, but the announcement is repeated, and would succeed during the original's next election. Deleting the announcement strands the workers after every real move of all coordinators. Neither was built.
- **Test:** `TestCopyOfARunningClusterGetsNoCommitAfterSetAddresses` expects the failure.
- **Cost:** None.
