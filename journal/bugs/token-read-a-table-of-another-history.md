# A restricted token read a table of another history

- **Found by:** a model tester.
- **How it showed:** After a restore of another cluster's backup, or a return to a cold copy, one customer's token read another's table of the same name.
- **Cause:** A token names a table by name and ID, and every history counted its IDs from 1.
- **Fix:** New tables and views get random IDs, and the cluster records each one that it has had. A restore fails if the backup has a different table under such a name and ID, which can happen with counted IDs; see [the design](../restore-policies.md).
- **Test:** `TestTableAndViewIDsOfALostHistoryAreNotIssuedAgain`, `TestRandomTableIDIsNotIssuedTwice`, `TestRestoreRefusesATableOrViewThatATokenOfTheTargetWouldMatch`, `TestLongestLoadIDCanHaveRejectsOfAnyTable`.
- **Cost:** One key for each table or view, for good. An ID has ten digits, so the limit on a load's ID no longer counts the suffix of its rejects.
