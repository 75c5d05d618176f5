# A task that had left its day files kept their memory

- **Found by:** a model tester of costs, who read the code. No query was seen to fail for it.
- **Cause:** After a failed round the session kept the day files' tables until the query ended, so the segments could start with half of the query's memory taken.
- **Fix:** The last round that uses an abandoned `dayScan` closes it.
- **Test:** `TestAbandonedDayScanIsReleasedOnceAfterItsLastRound`.
- **Cost:** Two uncontended locks per round.
