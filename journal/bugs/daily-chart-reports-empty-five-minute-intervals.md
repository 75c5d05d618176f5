# The console's chart took its intervals from a bucket of a subquery

- **Found by:** A model tester of the clients.
- **Symptom:** The daily peak of five-minute traffic on four consecutive days gave "861 of 865 intervals are empty".
- **Cause:** The chart used the statement's only `date_trunc` or `date_bin`, wherever it was.
- **Fix:** It uses a bucket only if that is the whole first select item of a statement that begins with `SELECT`. Otherwise the length follows from the rows, and the caption names it as assumed.
- **Test:** `TestChartHasTheIntervalsOfItsStatement`
- **Costs:** A bucket that reaches the first column through a subquery or `WITH` now counts as unknown.
