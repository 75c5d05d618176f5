# `ingest --follow --format parquet -` exited before its input arrived

- **Found by:** the journal and the documents.
- **How it showed:** It failed with "the Parquet footer is missing" if the pipe was empty at first.
- **Cause:** An empty input counted as plain text, so it was read before its end.
- **Fix:** A pipe that cannot be decoded is an error only once it has ended.
- **Test:** `TestFollowedParquetPipeWaitsForItsEnd`.
- **Cost:** None.
