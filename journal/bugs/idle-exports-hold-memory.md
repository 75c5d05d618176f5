# Exports of idle clients held the memory for queries

- **Found by:** a model tester of SQL and exports.
- **Symptom:** One export per worker whose client did not read made a large grouped query time out.
- **Cause:** A blocked write kept four pages and a large output buffer, for up to 10 minutes.
- **Fix:** After a write has been blocked for a second while memory is scarce, the export releases all pages, and later requests them again. New exports get 429 once the output buffers of others have a quarter of the worker's memory for queries.
- **Test:** `TestIdleExportsLeaveMemoryForQueries`, `TestPagesAddUpToTheResult`.
- **Cost:** For a slow client on a busy worker, a page is computed several times.
