# DuckDB skipped the NaN rows of an exported Parquet file

- **Found by:** a model tester of the clients, as a lead; a model reproduced it.
- **How it showed:** `count(*) WHERE f > 1000` was 150 in shardstat, and 0 in DuckDB 1.5.1 on the export.
- **Cause:** Parquet's minimum and maximum omit NaN. DuckDB orders NaN above every number, as PostgreSQL does, but prunes row groups by that maximum. Its own files have no bounds where there is a NaN.
- **Fix:** Columns of doubles and reals have no bounds. The library sets that per file, before the rows are known. DuckDB now counts 150.
- **Test:** `TestParquetBoundsDoNotExcludeNaN`.
- **Cost:** A reader cannot skip row groups by a float column.
