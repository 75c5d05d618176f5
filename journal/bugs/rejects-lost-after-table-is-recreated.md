# Quarantined records were stored nowhere after the table was created again

- **Found by:** a model tester of the loader.
- **How it showed:** `ingest` reported 10 quarantined records, and neither table had them.
- **Cause:** The rejects were a load of the same ID in a table that outlived the drop, and its offset hid the new ones.
- **Fix:** Rejects have no offset. They are a hidden batch, named after the table's ID and the load, which the commit of their records reveals. Only adding the table's ID would still have lost rejects when a file was edited after a kill between the two commits.
- **Test:** `TestRejectsBelongToOneLoadOfOneTable`, `TestRejectsAreVisibleExactlyWhileTheirRecordsAre`.
- **Cost:** The rejects of a failed commit stay on disk, hidden, until they expire.
