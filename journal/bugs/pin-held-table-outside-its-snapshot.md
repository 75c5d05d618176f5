# A pin held a table that its snapshot lacks

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** After `undrop`, a pin that was taken during the drop could not read the table, but blocked `DROP TABLE`.
- **Cause:** Only for a purged table did the check consider when it was dropped.
- **Fix:** It does so for every table.
- **Test:** `TestPinDoesNotHoldATableThatWasDroppedInItsSnapshot`.
