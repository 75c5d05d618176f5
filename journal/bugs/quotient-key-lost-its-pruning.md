# A top-k by a quotient lost its pruning

- **Found by:** a model tester, before any release had it.
- **How it showed:** `GROUP BY bytes / 1000.0 ORDER BY count(*) DESC, 1 LIMIT 10` sent 3.6 MB instead of 625 kB for 1,000,000 records, and took five times as long.
- **Cause:** Since [equal quotients are one group](equal-quotients-were-two-groups.md), the key was `trim_scale` of the quotient, printed as its `min`. An order by that aggregate was not recognized as one by the key, so the search kept all ties. The scan also divided twice.
- **Fix:** Sorts and windows on the groups use the normalized key, for any printed key. That alone restored the bytes, but took 0.93 s for 500,000 records against 0.41 s in 0.4.0.
  So for an integer dividend the planner also divides the integers on both sides of each change of scale, at most ten pairs. If each pair's quotients increase, equal quotients have equal scales, and the key is the plain quotient.
  Restoring the scale from the trimmed key was not tried: it prints the wrong scale for some dividends of over 15 digits.
- **Test:** `TestRankingByAPrintedKeyPrunesTiedGroups`, `TestQuotientOfAnIntegerIsAPlainGroupKey`, `TestQuotientsAroundAChangeOfScaleAreGroupedByValue`.
- **Cost:** A numeric dividend, or a divisor that fails the check, still has the second derived column, and takes about twice the time of 0.4.0.
