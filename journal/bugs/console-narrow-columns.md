# The console wrapped timestamps at two characters

- **Found by:** a model tester of the console.
- **How it showed:** `SELECT *` beside long URLs was unreadable.
- **Cause:** Every cell could break anywhere.
- **Fix:** Only cells of over 32 characters wrap.
- **Test:** `TestSparseChartsAndWideTablesAreReadable`.
- **Cost:** None.
