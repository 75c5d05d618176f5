# A rebalance gave up its moves and reported success

- **Found by:** a model tester, on real processes, before the abandonment of blocked moves was released.
- **How it showed:** Another program took the target's free space for 8 s. 8 of 98 extents moved, and the command printed "the rebalance is complete" and exited with 0.
- **Cause:** One plan that found a move blocked gave it up, and only the leader's log said so.
- **Fix:** The catalog counts the abandoned moves until the next request; `status` shows them. The command plans once more, and exits with 1 if that gives up moves too. Failing at once was tried, but a corrected `--zone` is ordinary use. A move is given up only after 30 blocked plans.
  They are summed per extent and not counted in a row, so a target that alternates between refusing and fetching cannot keep the rebalance running.
  That alone still gave up the 8 moves in flight, because a worker reports a refusal for a minute. Such a move now has 90 plans.
- **Regression:** A model tester kept the disk full. The second plan had no move to give up, so the command exited with 0 again. A plan now records whether it has omitted a move for lack of space, which fails the command after a second plan.
- **Test:** `TestRebalanceFailsIfItsSecondPlanLacksSpace`, `TestRebalanceReportsOnlyALackOfSpaceThatLeavesDisksUneven`, `TestRebalanceContinuesAfterATargetRegainsItsSpace`, `TestRebalanceOutlastsOneRefusalButNotRepeatedOnes`, `TestRebalanceFailsIfItHasGivenUpMoves`.
- **Cost:** A rebalance with a blocked move ends 30 to 90 s later, and a new leader counts from 0.
