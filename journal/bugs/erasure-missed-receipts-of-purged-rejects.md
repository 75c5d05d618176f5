# `purge --dropped` left input lines in the receipts of rejects that were no longer stored

- **Found by:** a model tester.
- **How it showed:** `receipt show` printed a rejected line with an e-mail address after its table was erased.
- **Cause:** The receipts of a table of rejects were erased only if a stored batch of the table was found in it. Receipts last 400 days.
- **Fix:** The history of names selects the tables of rejects, including deleted ones. Repeating the purge completes one of release 0.4.0.
- **Test:** `TestErasureFindsTheReceiptsOfRejectsThatAreNoLongerStored`, `TestSnapshotsAreUnchangedOrExpiredUnderRandomPurges`.
- **Cost:** The columns of a deleted table are unknown, so the receipts of a purged user table named `TABLE_rejects` lose their rows too.
