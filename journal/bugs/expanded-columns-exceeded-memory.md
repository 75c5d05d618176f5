# References to a column with a large expression exceeded the memory

- **Found by:** a model tester, for a join's condition. The [check of the limits](../limits-check.md) found select lists, windows and `(a, b) IN (SELECT ...)`.
- **How it showed:** 1,000 references in `ON` to a column of 2^15 nodes took 3.5 GiB with `--memory 1GiB`. Outside a join, the limit of 5,000,000 nodes allowed several hundred MB on any budget.
- **Cause:** References share the column's expression, but each rewrite copies it for each of them. Only the written text was reserved, and the substitutions of a join were not counted at all.
- **Fix:** Each substitution of a column counts its nodes toward the limit and reserves them. So do the alternatives of a row membership.
- **Test:** `TestExpandedJoinConditionStaysWithinBudget`.
- **Cost:** One more traversal of a computed column for each reference. A stored column costs nothing.
