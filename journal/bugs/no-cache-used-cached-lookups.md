# `no_cache` and `receipt verify` took lookups from the cache

- **Found by:** a model tester of queries.
- **How it showed:** With every worker dead, a join with `no_cache` still returned a price, and its receipt verified.
- **Cause:** The coordinator gave every statement its cache of lookups.
- **Fix:** A statement with `no_cache` gets none.
- **Test:** `TestNoCacheReadsTheLookupFromItsTable`.
- **Cost:** Such a statement reads each lookup's table.
