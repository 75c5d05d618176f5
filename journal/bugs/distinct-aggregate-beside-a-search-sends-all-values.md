# A DISTINCT aggregate beside a mode or percentile sends all values

- **Found by:** A model tester of top-k.
- **How it shows:** On 6 million records (207 MB) and three workers of 384 MiB, `SELECT mode(url), string_agg(DISTINCT pop, ',')` times out after 30 s, and `SELECT median(bytes), sum(DISTINCT status)` sends 240 MB. A `count(DISTINCT url)` in the position of the mode times out too. No answer was wrong. 0.2.0 refuses all three with `too_large`.
- **Cause:** `splitGrouping` makes the argument of every call without partial results a key of finer groups, which replaces the pruned search by an exchange of all combinations.
- **Failed attempt:** Without `GROUP BY`, `computeModesSeparately` ran each kind of call as a subquery. The three queries then took 33, 12 and 703 ms, and sent 2.5 KB, 6.6 KB and 39 MB. It was discarded, because other results changed on the same records:
  - An `array_agg(DISTINCT ...)` of the numerics 1.0 and 1.00 beside a median returned `{1.0}` instead of `{1.00}`, which would fail a receipt.
  - A `UNION ALL` of 24 such queries exceeded the limit of 32 subqueries.
  - A query with `LIMIT 0` reported a division by zero.
- **Fix:** The driver divides the plan, so the statement stays one query and none of those three results changes. `maybeSeparateSearches` removes the searched keys from the finer groups, runs the searches
  on the outer groups, and joins the two by their keys. It requires that every other call is invariant under that merge, which `max(n)` or `count(*)` of a subquery's groups are not.
- **Remainder:** A search with `FILTER`, and `DISTINCT` on numerics or intervals, keep the old plan. So does a query whose groups exceed the tree.
- **Tests:** `TestDistinctAggregateBesideASearchSendsUnderOnePercent`, `TestSearchesBesideDistinctCallsEqualTheReference`.
