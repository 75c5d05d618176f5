# `max(x / 1e9)` was refused at some round values

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** A maximum of 110000000000000000 got `unsupported`.
- **Cause:** Every value near a change of scale was refused.
- **Fix:** Only a change of scale at which the quotient is rounded toward zero can reorder values, and only that is refused.
- **Test:** `TestQuotientIsRankedWhereRoundingKeepsTheOrder`
- **Costs:** None.
