# An export refused groups that were ordered by their day

- **Found by:** a model tester of the clients.
- **Symptom:** Over 100,000 groups gave `too_large` if the first key was a day in a zone, `ts::date`, or a `floor` of the epoch.
- **Cause:** Only a plain group key without a zone could be split into ranges.
- **Fix:** The planner makes any expression of the group keys a derived column, whose ranges follow the order also where a zone's clock steps back. A part's window is narrowed to the times of its records.
- **Test:** `TestPagesAddUpToTheResult`, `TestExportAddsUpToTheInvoice`.
