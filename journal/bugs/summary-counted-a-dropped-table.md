# A load's summary counted the records of a dropped table

- **Found by:** a model tester of the loader.
- **Symptom:** The loader reported too many records if the table was dropped and created again meanwhile.
- **Cause:** The counts outlived the table.
- **Fix:** They start again with the new table. The rejects of both tables stay in `TABLE_rejects`, which is a table of its own.
- **Test:** `TestSummaryOmitsTheRecordsOfADroppedTable` in `internal/ingest/loader`.
