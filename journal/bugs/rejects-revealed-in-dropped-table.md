# Rejects were revealed in a dropped table

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** A batch that was committed after `DROP TABLE t_rejects` reported rejects that no table had.
- **Cause:** The commit did not check the table of the hidden rejects.
- **Fix:** The catalog refuses the commit, and the worker repeats the attempt with a new table. A range of a load gets 409.
- **Test:** `TestBatchIsNotCommittedAfterItsRejectsAreDropped`.
