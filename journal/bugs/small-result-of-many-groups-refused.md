# Some small results of over 100,000 groups are refused

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** An `unnest` key with many distinct arrays or a percentile, and a top-k with a mode of intervals and a percentile, exceed the row limit.
- **Cause:** Their intermediate rows are the result of a subquery.
- **Fix:** Open, and not attempted. Workers would have to expand arrays and join the two kinds of aggregate.
- **Test:** `TestSmallResultsOfManyGroupsAreAnswered`
- **Costs:** None.
