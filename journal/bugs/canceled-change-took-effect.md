# A canceled change took effect

- **Found by:** two model testers.
- **How it showed:** An `INSERT` that waited for two stalled disks got 409 `aborted`, and its row appeared when they resumed. The repeat of a canceled `ADD COLUMN` added the column. The new test showed the same for all ten forms of statement.
- **Cause:** The cancellation replaced whatever error the statement had, and nothing blocked the batch or the command in flight. `aborted`, `too_large` and `expired` were not recorded.
- **Fix:** The cancellation is recorded in the log before the reply. Either it comes first and blocks the change, or the statement succeeds. If it cannot be recorded, the reply is 503 or SQLSTATE `40003`, and says that the outcome is unknown.
- **Test:** `TestEveryRequestHasOneOutcome`, `TestCancellationThatCannotBeRecordedHasAnUnknownOutcome`, `TestTimeoutWithoutARequestIDIsFinalUnlessItSaysOtherwise`.
- **Cost:** The reply to a cancellation or a timeout waits for one catalog command, at most 5 s.
