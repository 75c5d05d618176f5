# Some small results of over 100,000 groups are refused

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** An `unnest` key with many distinct arrays or a percentile, and a top-k with a mode of intervals and a percentile, exceed the row limit.
- **Cause:** Their intermediate rows are the result of a subquery.
- **Fix:** A plan has the step `Expand`, so that verifiers expand the arrays of their groups and no subquery holds the intermediate rows. A mode, a percentile and a sum of doubles merge from finer groups, each weighted by its count. If the two subqueries of a mode of intervals and a percentile are too large, that form replaces them.
- **Test:** `TestSmallResultsOfManyGroupsAreAnswered`, `TestVerifiersExpandArraysAndMergeWeightedAggregates`, `TestSameAnswersOnUnnestKeys`
- **Costs:** The finer groups are exchanged without pruning, and `--memory` bounds them: on 600,000 records with 300,000 distinct elements, three workers with 256 MiB answer a top-k by count, but refuse one with a percentile. Plans between nodes have a new step.
