# A follower of a pipe or a Parquet file stored its retracted load again

- **Found by:** a model tester of the loader.
- **Symptom:** At the next line, all retracted records came back under a new load ID.
- **Cause:** The check required a follow tag, which a pipe lacks, and Parquet files did not reach it.
- **Fix:** Every followed input is checked. A pipe with lines after the retracted ones lists a gap and exits with 1, because a load cannot begin within its input.
- **Test:** `TestFollowerOfAPipeListsAGapAfterItsRetraction`, `TestFollowerSkipsARetractedParquetFile`
