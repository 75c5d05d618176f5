# An export refuses records with further steps

- **Found by:** a model tester of exports.
- **How it showed:** Over 100,000 records of an ordered subquery were refused in another order.
- **Cause:** `FindEnding` allows only one sort and one limit.
- **Fix:** Consecutive sorts merge into one. Records with window functions, `DISTINCT ON` included, are paged by the leading sort keys that partition every window. `WITH TIES` needs no rank once its filter has selected the records. The groups of an `unnest` key, and of any other outer grouping, are paged by a cursor. Still open: a nested `LIMIT` or `WITH TIES` above 100,000, which needs the position of a record in the whole order; `unnest`, whose records the coordinator expands while it binds; and `DISTINCT ON` without `ORDER BY`, whose order does not follow its partitions.
- **Test:** `TestRecordsOfAnOrderedSubqueryAreExportedInAnotherOrder`, `TestTiedRecordsAreExported`, `TestPagesAddUpToTheResult`, `TestGroupsOfAnUnnestKeyAreExported`. `TestRecordsOfALimitedSubqueryAreExportedInAnotherOrder` expects the remaining failure.
- **Cost:** Each page of such a cursor computes all groups again, so the time is quadratic in their number: 7 s for 400,000 groups on two local workers.
