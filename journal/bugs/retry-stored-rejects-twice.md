# A retry stored expired rejects twice

- **Found by:** a model tester of the request histories.
- **How it showed:** A worker was killed between the commits of the rejects and the batch. The retry left 314 rejects of 167 lines.
- **Cause:** The identity of the rejects covered their number, which grows as the cutoff moves.
- **Fix:** Rejects are [committed with their batch](record-stored-with-its-reject.md).
- **Test:** `TestRetryStoresEachExpiredRejectOnce`.
