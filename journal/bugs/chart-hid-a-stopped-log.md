# The console's chart hid that a log had stopped

- **Found by:** a model tester, in a browser.
- **How it showed:** The chart ended at the last row, so a log that had stopped six hours ago looked healthy. It did not say which of two columns it plotted, and the Tables panel had no views.
- **Cause:** The axis came from the rows alone, and `GET /v1/tables` listed only tables.
- **Fix:** The axis spans `time_bounds`, unless a row lies outside them. An open end reaches to the answer's time only if the statement reads the clock: a fixed start on last year's data would otherwise shrink the data to one bar. A caption names the plotted column and the others. A coordinator lists the views.
- **Test:** `TestConsoleShowsTheWholeWindowTheChartColumnAndViews`, in Chromium.
- **Cost:** `GET /v1/tables` on a coordinator takes one more barrier.
