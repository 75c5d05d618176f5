# The catalog's memory is not reserved

- **Found by:** the journal and the documents.
- **How it showed:** A coordinator with 1.2 MB of column names reserves less than that.
- **Cause:** The catalog uses the unreserved part of the budget, and a member cannot refuse its log.
- **Fix:** Not attempted.
- **Test:** `TestCatalogMemoryIsReserved` expects the failure.
- **Cost:** None.
