# Grouping or collecting a shared long text took gigabytes outside `--memory`

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** `DISTINCT` or `array_agg` of one 60 KB URL in 90,000 rows passed 3 GiB under a budget of 512 MiB.
- **Cause:** Groupings, joins and set operations copied each row into a map key, and arrays were built without a reservation.
- **Fix:** Rows are indexed by a hash, without copies. Collected arrays, the cells of a grouping, and computed keys of an outer grouping are reserved.
- **Test:** `TestLongTextsStayWithinBudget`, `TestComputedOuterKeysAreReserved`
- **Costs and alternatives:** The arrays of one grouping may have 256 MiB. The limit of a computed text, 4 MiB, would have refused `array_agg` of ordinary URLs.
