# An idle pipe stored nothing in a new table, and the check passed

- **Found by:** a model tester. 0.4.0 has it after `DROP TABLE`; after a restore, its new table got the old ID, which hid the bug.
- **How it showed:** A pipe had stored 200 lines. Its table was created again and stayed empty until the next line, while `loads --check` exited with 0.
- **Cause:** A new table is no rollback, and an idle pipe's only commit is the renewal of its lease. After that conflict it leased a placeholder, which looks healthy.
- **Fix:** After such a conflict, and in each check for a rollback while it has no lease of its own load, the pipe compares the table's ID and identifies itself again.
- **Test:** `TestIdlePipeStoresItsLinesInANewTable`.
- **Cost:** One request in 10 s for a pipe whose load was retracted or continued by another.
