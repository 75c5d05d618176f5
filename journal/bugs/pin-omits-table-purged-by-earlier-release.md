# A new pin does not name a table that 0.2.0 dropped and purged

- **Found by:** A model tester of disputes.
- **How it showed:** After the upgrade, a pin of a snapshot from before the drop gave no warning. A query of the table fails, so no answer is wrong.
- **Cause:** The warning comes from the history of names, which 0.2.0 did not write.
- **Fix:** None. That release deleted the table's record, with its name and revisions, along with its last extent. A gap in the table IDs shows that some table was purged, but neither its name nor whether the snapshot had it.
- **Test:** `TestPinNamesATableThatRelease020Purged` expects the failure.
