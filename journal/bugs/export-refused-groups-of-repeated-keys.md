# An export refused the totals of a join with repeated keys

- **Found by:** a model tester.
- **How it showed:** A query gave two rows, and its export failed because it selected over 100,000 records.
- **Cause:** An export never aggregated before the join, although such a join then needs single records.
- **Fix:** It does wherever that is the only plan, and a cursor divides the groups.
- **Test:** `TestGroupsOfAJoinWithRepeatedKeysAreExported`.
- **Cost:** Each page of a cursor computes all groups of its part again.
