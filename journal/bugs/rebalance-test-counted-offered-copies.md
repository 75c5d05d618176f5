# The rebalance test counted copies that were assigned only during a repair

- **Found by:** a model developer, in about 1 of 250 runs of step 9 of `TestScenarioRebalanceSurvivesAPowerLossAndALostDiskAtAnyStep`.
- **How it showed:** After the moves had ended, the status counted 8 copies on a worker, and the test allows 7.
- **Cause:** The test was wrong. The power loss restores the files of moved copies, and the restarted workers offer them. An extent that lacks its copy on the wiped disk is assigned such a copy, as documented, because it may be the only good one.
  The surplus is removed 2 s later. `auditMoves` can succeed before the offers arrive, or while the manifest omits the incomplete copies, and the test then read the status once.
  Polling every 2 ms with the test's seed shows 10 to 12 copies on that worker meanwhile, and 4 or 6 afterwards. The workers' fill limit was a wrong guess: `12794094` lacks it, and had 8 to 10 copies on a worker in 3 of 214 seeds.
- **Fix:** The test waits for a status in which the workers' counts add up to exactly the copies that the extents need, and applies the same limit to that status. It does not wait for the balance itself.
- **Test:** The same. Without the request to rebalance, its step 9 still fails, with 10 copies.
- **Cost:** None in the product. The rare runs with a surplus wait 2.3 s of virtual time.
