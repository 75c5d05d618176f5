# Partly open: a ranking with tied NULL sums sent every key

- **Found by:** a model tester, on real processes. Release 0.4.0 sends as much.
- **How it showed:** On 1,200,000 Zipfian records with 3% NULLs, `ORDER BY sum(bytes) DESC, url DESC LIMIT 10` sent 21% of the raw size, and with `count(*) DESC` as its tie breaker 22%. Only 5,101 keys had a NULL sum.
- **Cause:** Any tie breaker but the ascending keys needs all NULL sums. The search [gave up after its second page](search-for-null-sums-preceded-the-exchange.md), which had a few hundred keys.
- **Fix:** With ties, the second page has the largest size, since short ones cannot end such a search early. The two queries send 0.34% and 2.0%.
- **Open:** Every key with a NULL sum travels, and again for the other aggregates. So many of them exceed 1%. There was no time to page in descending order, or to rank the NULL sums by a second total.
- **Test:** `TestSearchWithTiesListsAllNullSumsThatFitIntoItsLargestPage`. `TestRankingWithManyTiedNullSumsSendsUnderOnePercent` expects the failure.
- **Cost:** If the NULL sums exceed that page, the exchange follows a longer one. With 60% NULLs in 3,000,000 records, one run each took 12.3 CPU s instead of 12.4, and sent 79.4 MB instead of 77.6.
