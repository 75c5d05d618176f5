# A bounded rank was refused for a medium number of groups

- **Found by:** A model tester of the clients.
- **Symptom:** `DISTINCT ON` over 200,000 groups got `too_large`, although 120,000 and 800,000 groups were answered.
- **Cause:** The groups fitted the driver's memory, so no other strategy was tried, but their window function did not. A sweep of sizes showed the same below 100,000 groups, where the tree returns them.
- **Fix:** The exchange applies the bound on the verifiers at once if it would otherwise leave the window to the driver. After the tree, the driver applies it while the exchange can still take over.
- **Test:** `TestBoundedRankIsAnsweredIfOnlyItsGroupsFitTheDriver`
- **Costs:** The window function is computed again for the rows within the bound.
