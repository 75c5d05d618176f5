# A receipt was lost after its ID was returned

- **Found by:** the journal and the documents.
- **Symptom:** A coordinator that was killed right after an answer on an unpinned snapshot lost its receipt. A query whose receipt exceeded 128 KiB got none.
- **Cause:** Receipts waited in memory for the next snapshot's command, and had to fit one command.
- **Fix:** Every receipt is committed before its answer, in parts of 16 KiB, of which the first is written last. A query whose receipt cannot be committed fails.
- **Test:** `TestReceiptOfAnySizeIsDurableWithItsAnswer`, `TestReceiptSurvivesACrash`.
- **Costs and limits:** Each query takes a second replication round. A coordinator that loses its quorum during a query no longer answers it.
