# Receipts kept their rows after a restore

- **Found by:** a model tester.
- **How it showed:** After a restore and `undrop --as`, `purge --dropped` left a reject in a receipt. A restore also deleted an unfinished erasure.
- **Cause:** A deferred erasure matched only the name before the restore, and the restore copied no erasure that already existed.
- **Fix:** It also matches the last name of the restored table, and the restore keeps unfinished erasures.
- **Test:** `TestPurgeOfARestoredAndRenamedTableErasesTheReceiptsOfItsRejects`, `TestRestoreKeepsAnUnfinishedErasure`.
- **Cost:** One seek for each former table, at a restore.
