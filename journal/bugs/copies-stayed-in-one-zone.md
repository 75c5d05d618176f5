# Copies stayed in one zone after another had returned

- **Found by:** a model tester of the operator's tools.
- **How it showed:** An extent that was opened during a zone's outage took batches until midnight, and was never moved.
- **Cause:** Zones counted only when a copy was placed.
- **Fix:** The leader seals such an extent once another zone can take a copy, and the planner moves one. `status` counts these extents.
- **Test:** `TestOpenExtentLeavesItsOnlyZoneOnceAnotherReturns`, `TestCopiesMoveAfterAWorkerChangesItsZone`.
- **Cost:** The first worker of a second zone receives a copy of every extent that fits its disk. A writer that cannot reach the other zone gets a new extent every 5 s, until the moves stall.
