# An export refused a filter between two window functions

- **Found by:** A model tester of SQL.
- **How it showed:** Totals by customer and by customer and status, under `WHERE status = 200`, were refused above 100,000 records, but not with the two functions swapped.
- **Cause:** The condition moves before the window that is partitioned by its column. Only filters after the last window were allowed in a divided partition.
- **Fix:** A filter on the record becomes the `FILTER` of the aggregate that carries each later window across pages. A filter on a window's result that precedes another window is still refused.
- **Test:** `TestFilterBetweenWindowsIsExported`, `TestFilterOnAWindowResultBetweenWindowsIsRefused`.
- **Cost:** None.
