# A mode of intervals and a percentile read different tied records

- **Found by:** a model tester, from the code.
- **How it showed:** Above a filter on `row_number()` with ties, the mode of intervals came from other records than a percentile beside it.
- **Cause:** They run as two plans, each of which broke ties by the columns that it read. Their rows were paired by index.
- **Fix:** Both plans break ties by all columns of the grouping. The query fails if their keys differ.
- **Test:** `TestSeparateModesReadTheSameTiedRecords`.
- **Cost:** Both plans read those columns.
