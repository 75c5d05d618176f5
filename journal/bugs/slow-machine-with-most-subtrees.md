# A query waited for a machine that held most children of every parent

- **Found by:** a model that was fixing [the hedges of slow machines](slow-machine-repeated-or-failed-a-round.md).
- **How it showed:** Four of nine workers, two in each of two rows, ran for 1 ms in 40. A query of 0.6 s then reached its timeout of 6 s in three of three runs, although all their other copies were idle.
- **Cause:** A child is late only once half of its siblings have finished. The rule for a third of the timeout applied only where the root could infer that the other copies were idle.
- **Fix:** After a third of its time, and again after each further sixth, a parent asks the workers with the other copies of its running leaves for the age of their oldest task of the query. It hedges a leaf if none of them is busy. That replaces the inference.
  A round whose tasks are all slow finds busy workers, and starts no hedge. The same query then took 3.0 to 3.3 s.
- **Tests:** `TestSlowMachineWithMostSubtreesIsReplaced`, `TestSlowMachineAtEveryIndexOfASmallClusterIsReplaced`, `TestOverdueLeavesOfSeveralParentsShareTheirPartners`,
  `TestOverdueLeafIsHedgedOnceItsPartnerHasFinished`; `TestRoundThatNeedsMostOfItsTimeoutStartsNoHedge` checks that no further scan starts.
- **Cost:** Such a query still takes a third of its timeout. These hedges have their own budget, a tenth of the tasks and at least 16, which also bounds the size of a machine that they replace.
  A check ends at the fourth busy worker, so a uniformly slow round adds up to 16 small calls per parent of leaves.
