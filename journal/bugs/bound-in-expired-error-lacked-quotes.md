# The condition that `expired` suggested did not quote the time column

- **Found by:** A model tester of top-k and parameters.
- **How it showed:** For a column `"EdgeStartTimestamp"` or `"end"`, the suggested condition got "column does not exist" or a syntax error. 0.2.0 has the bug too.
- **Cause:** The message had the name without quotes.
- **Fix:** The name is quoted unless the parser reads it as that column without quotes.
- **Test:** `TestSuggestedBoundQuotesTheTimeColumn`.
- **Cost:** None.
