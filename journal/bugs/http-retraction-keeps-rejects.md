# Retracting a load over HTTP kept its rejects

- **Found by:** a model tester of the loader.
- **How it showed:** The old reject stayed, and that of the corrected file was stored nowhere.
- **Cause:** Only the command retracted from the table of rejects, in a second call.
- **Fix:** The catalog lists the extents of a load's rejects with its own, and retracts both in one commit, also for a replacement and for the rejects of earlier releases.
- **Test:** `TestRejectsBelongToOneLoadOfOneTable`, `TestRejectsAreVisibleExactlyWhileTheirRecordsAre`.
- **Cost:** None.
