# ADD COLUMN during a request doubled its expired rejects

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** One request left 200 rejects of 100 records.
- **Cause:** The identity of expired rejects covered the number of columns.
- **Fix:** Rejects are [committed with their batch](record-stored-with-its-reject.md).
- **Test:** `TestRetryStoresEachExpiredRejectOnce`.
