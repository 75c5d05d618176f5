# A token read another cluster's table after a restore and a rename

- **Found by:** a model tester.
- **How it showed:** Both tables had the ID 1 from release 0.4.0. After `undrop --as` gave the restored one the old name, the old token read its rows.
- **Cause:** Only the restore compared names and IDs.
- **Fix:** `undrop --as` makes the same check.
- **Test:** `TestUndropRefusesANameThatATokenOfTheTargetWouldMatch`.
- **Cost:** That one name is refused for that table.
