# A constant unnest key, or one under ROLLUP, is refused on many records

- **Found by:** A model tester of the SQL corrections.
- **Symptom:** `SELECT unnest(ARRAY[1, 2]), count(*) ... GROUP BY 1` is refused above 100,000 records; 0.2.0 answers it correctly. An `unnest` key under `ROLLUP` is refused too; 0.2.0 answers that wrongly.
- **Cause:** Neither is grouped by `groupByArrays`, so the expansion reads single records.
- **Fix:** Every `unnest` key on records goes through `groupByArrays`: also a constant array, grouping sets, an ordered subquery and `SELECT DISTINCT`. Only `array_agg` and `string_agg` without `DISTINCT` still read single records.
- **Test:** `TestConstantOrRollupUnnestKeyIsAnsweredOnManyRecords`, `TestSameAnswersOnUnnestKeys`
- **Costs:** Each grouping set is now a subquery, as with plain keys, and counts toward the limit of 32.
