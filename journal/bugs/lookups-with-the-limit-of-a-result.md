# Two kinds of lookups were limited to 100,000 rows

- **Found by:** a model tester.
- **How it showed:** `DISTINCT ON (key)` with 250,000 keys was refused as the side of a join, and so was `IN (SELECT ... LIMIT 200000)`.
- **Cause:** The scan for the first records of each partition, and the subquery of `IN`, used the limit of a result.
- **Fix:** Both use that of a lookup.
- **Test:** `TestLookupOfTheFirstRecordOfEachKeyMayExceedAResult`, `TestSetOfRecordsHasTheLimitOfALookup`.
- **Cost:** None.
