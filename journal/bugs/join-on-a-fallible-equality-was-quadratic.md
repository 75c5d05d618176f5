# A join of results on an equality that can fail was quadratic

- **Found by:** a model tester of queries.
- **How it showed:** A day-over-day join of 7,200 sums per minute, `ON a.m = b.m + interval '1 day'`, took 7.5 s, so a month would time out.
- **Cause:** A key is computed for every row, so an equality that can fail was no key, and was tested on every pair.
- **Fix:** The join first runs with those keys. If that fails, it runs again without them, so it has no error that it did not have before.
- **Test:** `TestJoinOnAnEqualityThatCanFailIsLinear`, `TestJoinKeyFailsOnlyForAnEvaluatedPair`.
- **Cost:** A join that fails, or whose key fails for a row that another condition excludes, runs twice, and the second time on every pair.
