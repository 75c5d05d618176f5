# A follower ignored an added column

- **Found by:** a model tester of the loader.
- **How it showed:** After `ADD COLUMN`, a running follower did not fill the column.
- **Cause:** It kept the parser that it had built for the file's first line.
- **Fix:** Each batch names the definition that it was parsed with. After a conflict, or a bad record with a changed definition, the loader parses again.
- **Test:** `TestFollowerFillsAnAddedColumn`.
- **Cost:** The follower hashes its file again after each change of the table.
