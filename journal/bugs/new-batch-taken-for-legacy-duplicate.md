# After an upgrade, a new batch was acknowledged as a duplicate

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** A batch that filled the NULLs in the last columns of a batch of 0.2.0 was not stored.
- **Cause:** The lookup of earlier releases' digests tried every prefix of the columns, and a digest omits columns that are all NULL.
- **Fix:** It parses only with the columns that the table had at the upgrade, which the catalog knows.
- **Test:** `TestBatchThatFillsTheNullsOfALegacyBatchIsNoDuplicate`.
- **Still open:** Earlier releases recorded neither when they added a column nor which fields they ignored, and their stored batches omit columns that are all NULL too. A retry across their own `ADD COLUMN` is therefore not recognized, as before the upgrade (`TestRetryAfterAddColumnByAnEarlierReleaseIsDuplicate`), and a batch that differs only in a field that they would have ignored looks like a retry (`TestBatchThatAddsAnIgnorableFieldToALegacyBatchIsStored`).
