# Three kinds of query were refused although they can fit

- **Found by:** the journal and the documents.
- **Symptom:** `too_large` for a percentile per status of per-key totals, for a percentile of millions of distinct sums, and for leaders per group with NULL sums. A percentile per group with `method=shuffle` failed too.
- **Cause:** All groups of one status went to one verifier, and the driver kept a histogram of every distinct sum.
- **Fix:** An exchange that fails on one hash is repeated with a hash of all keys, and the driver merges partial aggregates or leaders. The driver's histogram is bounded: a percentile
  counts between sampled pivots and repeats the exchange for one gap, and a mode or distinct count repeats it per range of hashes. A shuffle that cannot hold a group's values uses the search.
  Verifiers also apply the bound of any `row_number` or `rank`, and the searches compute the few large groups among too many small ones.
- **Tests:** `TestADominantGroupNeedsNoMoreMemoryThanOthers`, `TestSearchesComputeALargeGroupAmongTooManySmallOnes`, `TestArgumentSearchesEqualAHistogram`, `TestEveryGroupIsEitherRestrictedToOrNotExcluded`.
- **Wrong guess:** A remaining refusal was blamed on the size of the histogram. The strategy that had failed before still held its memory on the driver.
- **Cost:** Usually two exchanges for such a percentile, and up to 64 for a mode or distinct count. One verifier still holds a whole partition of a window function such as `lag`.
