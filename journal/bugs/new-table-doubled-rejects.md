# Creating a table again during a request doubled its rejects

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** A stress run showed it in 32 of 88 re-creations.
- **Cause:** The identity of the rejects covered the table ID, but their table outlives it.
- **Fix:** Rejects are [committed with their batch](record-stored-with-its-reject.md).
- **Test:** `TestOnlyTheRejectsOfTheCommittedAttemptAreVisible/new_table`.
