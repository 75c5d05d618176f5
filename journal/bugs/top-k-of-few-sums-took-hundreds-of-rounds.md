# A top-k by sum of few groups took hundreds of rounds

- **Found by:** A model tester of the clients.
- **How it showed:** The top 10 of 7 groups by `sum(bytes)` took 35 rounds on 2 million records and 259 on 16 million. Under load, such queries timed out. 0.2.0 has the bug too.
- **Cause:** No bound prunes if fewer than k sums are positive. `resolveZeroTies` then read a page that held every key, but shuffled because no sum was 0: `scanInKeyOrder` did not distinguish "no key is left" from "the caller has stopped". And a shuffle has enough slices for a distinct key in every record, so any negative or NULL sum among the best k had the same effect with more groups.
- **Fix:** The scan reports why it has stopped. A planned shuffle first reads one page of up to 4,096 keys for every four slices, and runs only if keys are left or a page exceeds the memory limit. The query above takes 3 rounds.
- **Why it is exact:** A key among the first n of all tasks is among the first n of each task that has it, so its total in a page is complete, whatever its sign. A task or aggregator that omits a key lists n others, so a page of fewer than n proves that no key is left. The answer is then the best k of all exact totals, and depends on no bound or estimate. A key that two steps count has the same total in both, and is kept once.
- **Tests:** `TestRoundCountOfFewSumsIsIndependentOfRecordCount` (4,098 rounds without the fix, at most 16 with it), `TestNegativeSumsAreExactAtEveryKeyCount` and `TestShuffleFollowsPageThatExceedsMemory`.
- **Cost:** A shuffle that is still needed has up to a quarter more rounds. A page takes longer than a nearly empty slice, and passes through the driver. The table has single runs of a top 10 on 1.2 million records, with two workers on a loaded machine.

| Groups | Sums | Rounds before | After | Time before | After |
|---|---|---|---|---|---|
| 7 | positive | 35 | 3 | 48 ms | 8 ms |
| 491 | negative | 34 | 3 | 68 ms | 43 ms |
| 20,000 | negative | 34 | 7 | 109 ms | 274 ms |
| 1,200,000 | negative | 34 | 42 | 1,549 ms | 1,556 ms |
