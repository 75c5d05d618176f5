# The catalog's memory was not reserved

- **Found by:** the journal and the documents.
- **How it showed:** A coordinator with 1.2 MB of column names reserved less than that. The limits allow 10,000 tables of 1,000 columns, over 1 GB (computed), which every coordinator would load again at each start.
- **Cause:** The catalog used the unreserved part of the budget, and a member cannot refuse its log.
- **Fix:** The catalog has a class of its own, charged with an estimate after each command. A coordinator refuses to propose a table or a column once those alone fill the class. The state machine makes no such check, since members can have different budgets.
- **Test:** `TestCatalogMemoryIsReserved`, `TestTablesAndColumnsBeyondTheCatalogsMemoryAreRefused`, `TestExtentsDoNotKeepATableFromBeingCreated`.
- **Cost:** Each change of a table walks all columns once. New extents are counted but never refused, because that would stop all writes; neither is a restore. The estimate omits retractions and pins.
