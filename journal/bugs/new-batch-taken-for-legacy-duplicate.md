# After an upgrade, a new batch was acknowledged as a duplicate

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** A batch that filled the NULLs in the last columns of a batch of 0.2.0 was not stored.
- **Cause:** The lookup of earlier releases' digests tried every prefix of the columns, and a digest omits columns that are all NULL.
- **Fix:** It parses only with the columns that the table had at the upgrade, which the catalog knows.
- **Test:** `TestBatchThatFillsTheNullsOfALegacyBatchIsNoDuplicate`.
- **Related:** [a field that the earlier release ignored](ignored-field-made-legacy-duplicate.md), and [a column that it added](retry-after-legacy-add-column.md).
