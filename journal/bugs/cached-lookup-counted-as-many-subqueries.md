# Each use of a cached lookup counted as a subquery

- **Found by:** a model tester.
- **How it showed:** Twelve scalar subqueries on a view with two joins got 413, "more than 32 subqueries", although 14 plans ran.
- **Cause:** A hit of the cache appended its plan to the subqueries without the comparison by which an equal plan counts once.
- **Fix:** `registerSubquery` counts both kinds, so the count does not depend on the cache. A plan that only the cache has served still runs if a lookup with other keys needs its rows.
- **Test:** `TestCachedLookupCountsAsOneSubquery`, `TestPlanOfACachedLookupRunsForALookupWithOtherKeys`.
- **Cost:** A hit encodes its plan once more.
