# A refused restore left the cluster closed

- **Found by:** a model tester.
- **How it showed:** The restore failed after it had copied all data, and statements then got 409.
- **Cause:** Only its last command compared the names and IDs of tables.
- **Fix:** The coordinator also compares them before the first command.
- **Test:** `TestRestoreRefusesATableOrViewThatATokenOfTheTargetWouldMatch`.
- **Cost:** If the target has had a table from before 0.5.0, the backup's first catalog chunks, up to the views, are read up to twice more.
