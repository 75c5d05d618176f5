# An export of wide records waited for its own pages

- **Found by:** a model tester of the clients.
- **Symptom:** On an idle cluster, an export of records of 1 KB failed with `overloaded` or a timeout. One with a `LIMIT` of at most 100,000 wide rows was refused.
- **Cause:** Pages were sized at 128 bytes per cell, and three later pages held the memory that the first one waited for. A small `LIMIT` was never paged.
- **Fix:** Pages are sized by the table's raw bytes and by the last page. Prefetched pages are released when memory is scarce or the first page is `overloaded`, which is then repeated until the timeout. A small `LIMIT` that does not fit is paged.
- **Test:** `TestPrefetchedPagesDoNotStarveTheFirst`, `TestPagesAddUpToTheResult`.
- **Cost:** Nothing is prefetched before the first page, after a large one, or while half of the memory for queries is in use.
