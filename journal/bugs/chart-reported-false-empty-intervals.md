# The console's chart reported empty intervals that did not exist

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** Two consecutive weeks gave "6 of 8 intervals are empty".
- **Cause:** The length of an interval was guessed from the rows.
- **Fix:** It is that of the only `date_trunc` or `date_bin` of the statement, if all rows fit it. Otherwise the caption names the assumed length.
- **Test:** `TestChartHasTheIntervalsOfItsStatement`
- **Costs:** A receipt stores no plan, so the console reads the text, and recognizes only a literal of one unit.
