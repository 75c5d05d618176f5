# A ranking by the sum of a column with NULLs sent most keys (partly open)

- **Found by:** a model tester.
- **How it showed:** On 20 workers with 3,000,000 Zipfian records, a top 10 by `sum(x) DESC` sent 2.7 to 8.6% of the raw size with 10% NULLs, and one of two keys 15% with 1% NULLs.
  With `NULLS LAST` and a filter that selects only NULLs, it sent 1.2%.
- **Cause:** A key without a value in one segment may have a NULL sum, which ranks first. One search verified each such key on every task, and the other gave up on them.
- **Fix:** Both use [one search for NULL sums](../null-sums.md). The two examples send 0.54% or less, and 0.18% or less. A shuffle after a page of ties omits the keys without a value.
- **Test:** `TestTopKOfANullableSumSendsUnderOnePercent`, `TestRankingsOfSumsWithNullsAndZerosSendUnderOnePercent`, `TestRankingsWithNullSumsEqualTheReference`.
- **Cost:** None without NULLs. A ranking of groups with NULLs takes at least one more round, and 8 more in the second example.
- **Open:** If fewer than k sums are NULL, each key travels once for each task that has only NULLs for it. That is 1.1% in `TestTwoKeyRankingOfANullableSumSendsUnderOnePercent`, with 20% NULLs,
  and 2 to 5% with 10% NULLs on workers of 10,000 records. Fewer bytes would require refuting a candidate by a digest.
- **Attempts:** [Shorter messages](../null-sums.md#options) took the example of the test from 20,702 to 15,230 bytes, of which 13,276 are allowed. [No search that compares full keys](../null-sums.md#a-lower-bound) keeps 1% on all such tables.
