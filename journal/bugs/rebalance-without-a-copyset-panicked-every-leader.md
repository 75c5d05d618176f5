# Three rebalances during a drain made every leader panic

- **Found by:** a model tester of the catalog.
- **How it showed:** A second `rebalance` found no copyset for a moving extent, and a third found one. Each leader then exited within a second, also after restarts, because the request is replicated.
- **Cause:** The second plan cleared the copyset, but `IsMoving` stayed set while the extent had a surplus copy. The third took the empty copyset for the extent's holders. No control loop recovered from a panic.
- **Fix:** Only an extent with a copyset counts as moving. The stored flag and the commands are unchanged, so a catalog that is already in the loop is planned correctly after the upgrade. Control steps [recover](../panics.md).
- **Test:** `TestRandomCommandsPanicNoPlannerAndEveryRebalanceEnds`: 153 of its 300 histories panicked before the fix, all at this place, and none after it.
- **Cost:** None.
