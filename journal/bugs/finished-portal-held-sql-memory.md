# The PostgreSQL port reserved memory that it did not need

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** Idle transactions, and array parameters with quoted commas, caused 53000 and 54000. `DISCARD ALL` also ran inside a transaction.
- **Cause:** A portal kept its syntax tree until the transaction ended, and every comma counted as an element.
- **Fix:** A query drops its tree once it has run, and only separators count. `DISCARD ALL` in a transaction gets 25001.
- **Test:** `TestFinishedPortalHoldsNoSyntaxTree`, `TestQuotedCommasAreNoArrayElements`, `TestDiscardAllIsRefusedInATransaction`
- **Costs:** None.
