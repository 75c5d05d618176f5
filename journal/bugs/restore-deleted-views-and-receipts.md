# A restore deleted the target's views and receipts

- **Found by:** a model tester.
- **How it showed:** A price list in a view of `VALUES` was gone after a restore that exited with 0. So were the receipts from after the backup.
- **Cause:** The test for an empty cluster counted only tables and pins, and the clearing deleted every kind of record that a backup has.
- **Fix:** A cluster with a view is refused. Receipts of both sides stay, and the next attempt reverts those that a failed one has written.
- **Test:** `TestRestoreRefusesOnlyTheViewsOfTheTarget`, `TestRestoreKeepsTheReceiptsOfTheTargetAndOfTheBackup`, `TestRestoreClearsWhatAFailedAttemptOfAnEarlierReleaseHasStored`.
- **Cost:** Until the restore ends, the catalog holds the key of each imported receipt once more, and a copy of each receipt that it replaces.
