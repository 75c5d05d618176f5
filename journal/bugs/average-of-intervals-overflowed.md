# avg of intervals failed once their sum exceeded 20,000 years

- **Found by:** A model tester of SQL.
- **How it showed:** `avg(ts - modified_at)` of 250,000 intervals of 30 days failed with `interval out of range`.
- **Cause:** The sum became an interval, with its range check, before the division.
- **Fix:** The exact sum of each field is divided as a double, as in the division of an interval. Only the average is checked.
- **Test:** `TestAverageOfIntervalsMayHaveALargerSum`. Averages of 260,000 records, also by group and in windows, equaled PostgreSQL 15.
- **Cost:** None.
