# After undrop, an earlier snapshot read another table

- **Found by:** a model tester of the catalog.
- **Symptom:** A table was dropped, another of its name was created and queried, and `undrop` then gave the name back to the first. The same snapshot ID returned the first table's sums, and a right receipt did not verify.
- **Cause:** A snapshot resolved names among today's tables, and checked only that the table was older than the snapshot. `undrop` also lost the table's options.
- **Fix:** The catalog keeps each former name with the revision of its drop, and each table the spans in which it was dropped (`state/table_history.go`). A name means the table that had it in the snapshot, or else the first that got it later.
- **Test:** `TestSnapshotKeepsItsTablesThroughSchemaChanges`, `TestUndropKeepsTheTableOptions`.
- **Costs and limits:** One small record per drop stays in the catalog. Release 0.2.0 stored nothing about its undrops, so a name that it moved [is refused](upgrade-changed-table-of-pinned-receipt.md) where two tables claim it. If 0.2.0 also purged the displaced table, the state equals that of a table that always had the name, and the snapshot reads it (`TestSnapshotKeepsItsTableAfterAnUndropAndAPurgeOfAnEarlierRelease`).
- **Also open:** A model tester of the operator's tools found the same if 0.2.0 renamed the displaced table. `TestSnapshotKeepsItsTableAfterANameSwapOfAnEarlierRelease` shows that the table records and the header equal, byte for byte, those of two tables that were dropped and restored under their own names. A refusal would have to cover every snapshot with two tables from before the last schema change of 0.2.0, whose receipts would no longer verify.
