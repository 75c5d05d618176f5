# A day file made a ranking of a flat identifier over ten times as expensive

- **Found by:** a model tester at full size.
- **How it showed:** The mode of 23 million numbers that are uniform over 2^25 values took 1.1 CPU s on segments, and 14 to 30 once the day was sealed.
- **Cause:** Nearly all keys are in the last tier, whose cells are not in key order, and no sketch excludes keys near the mean weight. So they went through a hash table of millions of keys. The estimate counted each cell as 1, and only the first round consulted it, which ends above that tier.
- **Fix:** Such cells count as 16 each, and the later rounds compare them with the segments too. The query takes 2.2 s. Correcting only the estimate changed nothing: 26 s.
- **Test:** `TestRankingOfAFlatIdentifierLeavesItsLastTierToTheSegments`.
- **Cost:** The rounds on the day file before the fallback, so the query still takes 2.3 times as long as before the seal.
