# An unused window in EXISTS, a cached lookup, and a negative OID

- **Found by:** a model tester.
- **How it showed:** `EXISTS (... WINDOW w AS (ORDER BY count(*)))` was false without a match, although the aggregate gives it a row. A statement with an ungrouped column was accepted if its lookup was cached and had two equal columns. `(-1)::oid` was -1.
- **Cause:** The test for aggregates skipped `WINDOW`. Only a subquery that ran started the check of the whole statement. The cast from an integer kept the number.
- **Fix:** The first is refused, as every correlated aggregate is. A cache hit starts the check too. An OID has 32 unsigned bits.
- **Test:** `TestExistsWithAnAggregateInAnUnusedWindowIsRefused`, `TestCachedLookupDoesNotSkipTheCheckOfTheStatement`, `TestOIDIsUnsigned`.
- **Cost:** A statement whose lookups are all cached is bound twice, as any other with a subquery is.
