# A rebalance never ended after a target had changed its zone

- **Found by:** a model tester, on real processes.
- **How it showed:** 59 extents were still moving after 70 s, and none was being copied.
- **Cause:** The planner rightly refused a move that costs a zone, but the rebalance awaited it. The same held for a target that had lost its space.
- **Fix:** The planner reports such a move as blocked, and the leader takes the copyset from the extent and logs that. An automatic new plan was not built: it could choose the same move again, without end.
- **Test:** `TestRebalanceEndsAfterATargetChangesItsZone`, `TestRebalanceEndsAfterATargetLosesItsSpace`.
- **Cost:** The disks stay uneven until the next `rebalance`. The command [reports that](rebalance-hid-its-abandoned-moves.md).
