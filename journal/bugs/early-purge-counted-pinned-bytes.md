# A full disk ended the undo period of a dropped table that a pin held

- **Found by:** a model tester, by reading.
- **How it showed:** `PlanEarlyPurge` chose a table whose purge frees nothing, and which `undrop` can then no longer restore.
- **Cause:** It checked the pins for expired extents, but not for those of a dropped table.
- **Fix:** It counts only the extents that the purge makes deletable.
- **Test:** `TestEarlyPurgeIgnoresADroppedTableThatAPinHolds`.
- **Cost:** None.
