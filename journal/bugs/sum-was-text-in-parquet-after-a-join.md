# A Parquet export stored a sum as text after a join or a set operation

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** DuckDB read the `sum` of a `bigint` as `VARCHAR`, so its `max` compared texts.
- **Cause:** The sum was cast to `numeric` before its side was computed, so the result no longer showed that it is an integer.
- **Fix:** The cast follows the join, and a set operation whose branches both have such a sum.
- **Test:** `TestSumOfIntegersKeepsItsTypeAfterAJoinOrSetOperation`.
- **Cost:** The type of such a Parquet column changes. A union of a sum with another number remains text.
