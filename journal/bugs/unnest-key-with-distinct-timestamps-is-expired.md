# An unnest key with a count of distinct timestamps is refused after expiry

- **Found by:** A model tester of the SQL corrections.
- **Symptom:** `GROUP BY unnest(...)` with `count(*)` and `count(DISTINCT finished_at)` gets `expired`, although it names no period. A plain key is answered, and 0.2.0 answers both.
- **Cause:** `groupByArrays` makes the `DISTINCT` argument an inner key, which `traceGrouping` refuses.
- **Fix:** The inner grouping lists the calls that its last keys stand for in `KeyCalls`, and the check traces those calls instead of the keys. That also serves `array_agg(DISTINCT ...)` and `FILTER`.
- **Test:** `TestUnnestKeyCountsDistinctTimestampsAfterExpiry`
- **Costs:** None.
