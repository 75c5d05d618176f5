# `ntile` was NULL in a whole partition if its first argument was

- **Found by:** A model that compared generated window queries with PostgreSQL 15.
- **How it showed:** `ntile(nullif(n, 0)::int) OVER (ORDER BY n)` was NULL in all rows. PostgreSQL starts the tiles at the first row whose argument is not NULL.
- **Cause:** Only the first row's argument was read.
- **Fix:** It is read in each row until it is not NULL.
- **Test:** `TestTilesStartAtTheFirstArgumentThatIsNotNull`.
- **Cost:** None.
