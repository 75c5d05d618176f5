# A recovered catalog ignored copies that had moved

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After `recover`, a committed batch was unavailable, although two workers held it.
- **Cause:** The catalog had lost the moves, and workers never reported unassigned copies.
- **Fix:** A worker offers them. If the extent lacks two verified copies, the catalog assigns the offered one, which the worker verifies like a damaged copy.
- **Test:** `TestRecoveredCatalogFindsTheCopiesThatLostCommandsMoved`.
- **Cost:** One more catalog command. Only extents from before a recovery are offered: after a restore, a leftover of another backup could have the same ID.
