# An export refused nested partitions, and a total in its sort key

- **Found by:** A model tester of SQL and the console.
- **How it showed:** For a customer with over 100,000 records, an export refused one total by customer beside one by customer and day, and `ORDER BY customer, size - avg(size) OVER (PARTITION BY customer)`. Release 0.2.0 refused both too.
- **Cause:** All windows of a page had carries, or none did, and no range of records could be planned on a key that reads a total.
- **Fix:** A window gets its carry once a part lies within one of its partitions. The totals are computed before the part is split, and become constants in the sort key's derived column.
- **Test:** `TestTotalsOfNestedPartitionsOrInTheSortKeyAreExported`, `TestNestedPartitionsAreNotDividedAgainstTheirKeys`. Random exports of 230,000 records with ties and NULLs either equaled PostgreSQL 15 or were refused.
- **Cost:** One more query for each inner partition that exceeds a page.
