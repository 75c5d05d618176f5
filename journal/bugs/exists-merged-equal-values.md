# EXISTS on a large table merged 2 and 2.0

- **Found by:** a model tester.
- **How it showed:** `EXISTS (... WHERE 'HTTP/' || version = name)` missed `HTTP/2.0` once the table had 100,000 records.
- **Cause:** From that size on, the lookup is the distinct rows of the table. `DISTINCT` keeps one of several equal values, and the condition was evaluated on that one.
- **Fix:** The rows are also distinct by the text of each numeric and interval.
- **Test:** `TestExistsOnALargeTableDistinguishesScales`, `TestEveryPlanGivesTheSameAnswer`.
- **Cost:** One more group key for each such column.
