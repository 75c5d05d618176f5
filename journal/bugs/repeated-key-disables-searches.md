# A mode, a ranking or a percentile through a join with a repeated key is not pruned (open)

- **Found by:** a model tester.
- **How it showed:** With two nested networks as the lookup, each sent over 10% of the raw size instead of under 1%. The answers are right.
- **Cause:** A repeated key expands the records, which no scan can do. So the workers group by the probe and by the argument, and exchange all of those groups.
- **Fix:** None; only designs were considered. One search for each position in a key's rows cannot merge the modes or percentiles of a group that occurs at several positions. A search would need records that belong to several groups, with weights, in every grouped scan.
- **Second attempt:** One search for each group was measured as separate statements, on 8 workers with 1,200,000 records and two nested ranges. The join sent 208 to 230% of the raw size, in about 6 s of CPU time.
  The two statements, each with one row of the lookup, sent 0.04% in 0.08 s. It was not built into the planner: it holds only if no record matches two rows of one group, and it takes a subquery per group, of at most 32.
- **Test:** `TestModeThroughAJoinWithARepeatedKeyIsSearched` expects the failure.
- **Cost:** None.
