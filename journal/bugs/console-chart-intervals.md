# The console's chart had wrong intervals, or no visible bars

- **Found by:** a model tester of the console.
- **How it showed:** Three hours among 60 became bars of 12 hours, and a chart by second was blank.
- **Cause:** The interval was the shortest distance between two rows, and bars had no minimum width.
- **Fix:** The interval is the longest calendar unit on which all local times lie, unless most rows have one distance. Beyond 400 intervals, bars overlap.
- **Test:** `TestSparseChartsAndWideTablesAreReadable`.
- **Cost:** None.
