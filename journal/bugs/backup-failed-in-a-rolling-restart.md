# A backup failed during a rolling restart

- **Found by:** a model tester of the operator's tools.
- **How it showed:** It exited with 1 when the third coordinator restarted.
- **Cause:** The time for which coordinators worked on the request counted against the retry timeout.
- **Fix:** The timeout starts again when a node is lost that had answered a probe during the attempt, at most 10 times. Restarting it after every long attempt was rejected: a slow refusal would be retried without end.
- **Test:** `TestRetryTimeoutRestartsAfterAnInterruptedAttempt`.
