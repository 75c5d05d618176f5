# An accepted pin did not keep its data

- **Found by:** a model tester of the catalog.
- **Symptom:** Pinning a snapshot under a second name and unpinning the first lost its purged records. A pin that was created during a dropped table's day of undo did not keep that table, and gave no warning.
- **Cause:** Each pin held only what was unpurged at its own creation, and no pin held an extent of a purged table.
- **Fix:** A pin inherits what an earlier pin of its snapshot holds. It keeps a dropped table readable in its snapshot, also an empty one and after the purge, and names the tables that were purged before it.
- **Test:** `TestRenamedPinKeepsPurgedRecords`, `TestPinAfterADropHoldsTheTable`.
