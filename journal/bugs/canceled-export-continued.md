# A canceled export continued after the leader restarted

- **Found by:** a model tester of the clients.
- **How it showed:** `queries cancel` succeeded, the leader was killed within a second, and the export ran to its end.
- **Cause:** The cancellation was a flag in the leader's memory, which the worker reads with its next report. The command returned before that.
- **Fix:** The worker confirms it with a report of its own, and the command waits for that or fails with `timeout`. If the worker dies between its confirmation and its error to the client, the client still resumes the export elsewhere.
- **Test:** `TestCancellationSucceedsOnlyOnceTheWorkerHasSeenIt`.
- **Cost:** Canceling an export takes up to a second.
