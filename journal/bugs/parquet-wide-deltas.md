# 32-bit Parquet columns of DuckDB were stored with other values

- **Found by:** a model tester of the loader.
- **How it showed:** An `INTEGER` column written with `PARQUET_VERSION V2`, whose values span more than 31 bits, loaded without an error and with wrong values.
- **Cause:** DuckDB packs the deltas in 33 bits, and parquet-go passes that width to its 32-bit unpacker.
- **Fix:** Such chunks are read through a second footer that declares them as 64-bit, and truncated. Replacing the decoder was not possible: parquet-go refuses to register a standard encoding.
- **Test:** `TestParquetDeltasOfMoreThan32Bits`.
- **Cost:** The footer of such a file is decoded twice.
