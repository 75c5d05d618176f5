# A constant unnest key, or one under ROLLUP, is refused on many records

- **Found by:** A model tester of the SQL corrections.
- **Symptom:** `SELECT unnest(ARRAY[1, 2]), count(*) ... GROUP BY 1` is refused above 100,000 records; 0.2.0 answers it correctly. An `unnest` key under `ROLLUP` is refused too; 0.2.0 answers that wrongly.
- **Cause:** Neither is grouped by `groupByArrays`, so the expansion reads single records.
- **Fix:** Open, and not attempted.
- **Test:** `TestConstantOrRollupUnnestKeyIsAnsweredOnManyRecords`
- **Costs:** None.
