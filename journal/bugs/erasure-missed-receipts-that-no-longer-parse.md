# `purge --dropped` left the rows in receipts whose statement no longer parses

- **Found by:** a model tester.
- **How it showed:** 3 of 669 receipts of release 0.2.0 kept their rows. One such form is a `WITH RECURSIVE` query that reads a table with the name of a later `WITH` query.
- **Cause:** Receipts before 0.4.0 have no table ID, and today's parser supplied the name.
- **Fix:** If the parser finds no table of that snapshot, a receipt is erased if its text has the name that the purged table had then.
- **Test:** `TestErasureFindsAnEarlierReceiptWhoseStatementNoLongerParses`.
- **Cost:** Such a receipt of another table loses its rows if a column has the purged table's name.
