# A batch was stored in a table that had been renamed

- **Found by:** a model tester of the catalog.
- **How it showed:** Within a heartbeat of `undrop --as`, a batch for the new table of that name got 200 and went into the renamed one.
- **Cause:** The worker trusted its cached table ID, and the catalog checked only that the ID existed.
- **Fix:** The identity check, the open and the commit carry a digest of the table's ID, name and columns. The catalog refuses a stale one, and the worker parses the body again. A group has one definition. A counter was rejected, because a catalog that loses commands issues its values again.
- **Test:** `TestCheckOpenAndCommitRefuseStaleDefinition`, `TestQueuedBatchesOfTwoDefinitionsAreCheckedSeparately`, `TestBatchUsesCurrentTableDefinition`.
- **Cost:** 8 bytes per group in the log. A writer that commits between `ADD COLUMN` and its next heartbeat starts a new extent.
