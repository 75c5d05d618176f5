# The console downloaded a receipt's first rows as the answer

- **Found by:** a model tester of the console.
- **How it showed:** The CSV file had 37 of 84 rows, and no mark.
- **Cause:** The download used whatever rows were shown.
- **Fix:** A partial answer has no download and no time chart.
- **Test:** `TestReceiptIsNotDownloadedInPartAndLendsNoSnapshot`.
- **Cost:** None.
