# An unclean election removed messages that were listed as lag, without a gap

- **Found by:** a model tester.
- **How it showed:** The table had 1,100 of 1,300 committed messages, and `loads --check` passed.
- **Cause:** Only the position was compared with the end of its epoch.
- **Fix:** The position has the high watermark too, with the epoch that reported it and that epoch's start.
- **Test:** `TestTruncationBeyondThePositionIsAGap`, `TestRandomElectionsRepeatNothingAndListEachLoss`.
- **Cost:** One or two more requests at the start of a session.
