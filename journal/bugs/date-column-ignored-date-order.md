# A date column ignored --date-order

- **Found by:** a model tester.
- **How it showed:** `02/01/2026` was refused with either order, and so was `Jan 31, 2026`.
- **Cause:** `parseDate` had its own list of layouts.
- **Fix:** It falls back to the spellings of timestamps, without a zone or another time than midnight.
- **Test:** `TestDateOrderAppliesToADateColumn`.
- **Cost:** None for a date with the year first.
