# A drain waited for the end of a backup

- **Found by:** a model tester of the operator's tools.
- **How it showed:** If a dropped table was purged during a backup, `drain` made no progress until the backup had ended.
- **Cause:** Repair skipped the extents of a purged table, which are normally deleted at once. The backup's lease delayed that deletion.
- **Fix:** Repair treats them like all other extents, as it did the purged extents of a table that still exists.
- **Test:** `TestExtentOfAPurgedTableLeavesADrainingWorker`.
- **Cost:** A repair can copy an extent shortly before its deletion.
