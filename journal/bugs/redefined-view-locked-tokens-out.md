# No restricted token could verify a receipt after its view was redefined

- **Found by:** a model tester, on real processes.
- **How it showed:** After `DROP VIEW` and `CREATE VIEW`, the old token was refused because of the current view's ID, and a new token because of the snapshot's.
- **Cause:** A view's grant was bound to one ID, like a table's, although dropping it is the only way to change a view.
- **Fix:** A valid grant of a view applies to the earlier views of its name, on snapshots and in receipts. Their sources need grants of their own, so no further row becomes visible. Letting the old token keep the old view was rejected: the new token must see the receipt, and could then not verify it. A grant never passes between a table and a view. A receipt of a statement that listed the system relations still needs the same IDs.
- **Test:** `TestRestrictedTokenReadsARedefinedViewOnAnEarlierSnapshot`, `TestGrantDoesNotPassBetweenATableAndAViewOfOneName`.
- **Cost:** The holder sees the constants in the earlier definitions of the view. Reading a restricted receipt takes one more catalog read for each view.
