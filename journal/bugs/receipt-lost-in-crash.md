# A receipt was lost after its ID was returned

- **Found by:** the journal and the documents.
- **Symptom:** A coordinator that was killed right after an answer on an unpinned snapshot lost its receipt. A query whose receipt exceeded 128 KiB got none.
- **Cause:** Receipts waited in memory for the next snapshot's command, and had to fit one command.
- **Fix:** Every receipt is committed before its answer, in parts of 16 KiB, of which the first is written last. A query whose receipt cannot be committed fails.
- **Test:** `TestReceiptOfAnySizeIsDurableWithItsAnswer`, `TestReceiptSurvivesACrash`.
- **Costs and limits:** Each query takes a second replication round. On a busy machine with three coordinators, the median of 400 one-record queries was 3.1, 3.3 and 3.6 ms with 0.2.0, and 7.3, 7.4 and 7.6 ms with this and other fixes, run alternately. A coordinator that loses its quorum during a query no longer answers it.
