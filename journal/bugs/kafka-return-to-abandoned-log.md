# A second unclean election stored the first replica's messages twice

- **Found by:** a model tester.
- **How it showed:** 5,600 messages gave 9,100 rows.
- **Cause:** The first truncation forgot how far the abandoned log had been consumed.
- **Fix:** The position keeps the consumed end of each leader epoch, also when the log is replaced. [Leader epochs](../kafka-leader-epochs.md) has the design.
- **Test:** `TestReturnToAnAbandonedLogRepeatsNothing`, `TestRandomElectionsRepeatNothingAndListEachLoss`.
- **Cost:** A position grows by about 60 bytes for each of up to eight epochs.
