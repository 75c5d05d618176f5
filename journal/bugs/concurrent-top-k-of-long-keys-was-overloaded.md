# Concurrent rankings of long keys got `overloaded`

- **Found by:** A model tester of top-k.
- **How it showed:** With workers of 384 MiB and 6 clients, 10 of 28 top-k queries by negative sums got 429, on a table with 4,200 keys of 4 to 60 KB among millions of short records. It was a regression of [the pages before a shuffle](top-k-of-few-sums-took-hundreds-of-rounds.md), and is in no release.
- **Cause:** A page is sized from the mean record, but long keys can be adjacent in key order. The search fell back to the shuffle only if a page could never fit, and not if other queries held the memory.
- **Fix:** It also falls back after `overloaded`. Hash slices divide the long keys evenly, and a failed page adds no total. All 28 queries are answered.
- **Test:** `TestShuffleFollowsPageThatExceedsMemory`.
- **Cost:** Under memory pressure, a ranking of few groups can take the rounds of a shuffle. A page still has no limit in bytes other than the memory for queries, so it can delay other queries.
