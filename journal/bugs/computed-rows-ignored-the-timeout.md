# A grouping of computed rows ignored its timeout

- **Found by:** a model tester of queries.
- **How it showed:** With a timeout of 3 s, 999 percentiles of 700,000 joined rows had no response 8 s after it. A bill for 50,000 customers and eleven months got its `timeout`, and the workers computed for 8 to 12 s more.
- **Cause:** Only the evaluation of an expression checked the context. Aggregates, sorts and windows of plain cells evaluate none. A padded aggregate also built one value for each idle interval of each group.
- **Fix:** The loops of `postprocess` count their steps in a `cpu.Pacer`, and sort with `cpu.SortFunc`. Padding is a count: sums add it by doubling, and percentiles shift their rank by it, also in a verifier's rollup.
- **Test:** `TestGroupingOfComputedRowsChecksItsContext`, `TestStepsOnPlainCellsStopAfterACancellation`, `TestPaddingEqualsExplicitCopies`.
- **Cost:** An addition and a comparison for each row, and for each comparison of a sort of at least 1,024 rows. A window over 99,000 computed rows took 215 to 232 ms of CPU time instead of 202 to 209, in three pairs of runs. The work of a padded bill follows its busy intervals instead of all intervals.
