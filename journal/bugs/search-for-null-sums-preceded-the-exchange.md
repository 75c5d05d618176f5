# A ranking with ties paid for the search for NULL sums and for the whole exchange

- **Found by:** a model tester, on real processes. No release has it.
- **How it showed:** `ORDER BY sum(bytes) DESC, count(*) DESC LIMIT 10` of two keys with 60% NULLs took 22 CPU s instead of 9.
- **Cause:** With ties the search must list every NULL sum. It ran all its pages, found them incomplete, and left the query to the exchange.
- **Fix:** With ties it ends after any page but the first on which most candidates are confirmed. A few hundred NULL sums still fit two pages. A ranking of one key whose candidates are mostly refuted can still run 31 rounds before its shuffle.
- **Test:** `TestSearchWithTiesEndsAfterTwoPagesOfNullSums`.
- **Cost:** Two pages before the exchange. The second has [since become longer](tied-null-sums-sent-every-key.md).
