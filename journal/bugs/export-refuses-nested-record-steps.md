# An export refuses records with further steps

- **Found by:** a model tester of exports.
- **How it showed:** Over 100,000 records of an ordered subquery were refused in another order.
- **Cause:** `FindEnding` allows only one sort and one limit.
- **Fix:** Consecutive sorts merge into one. Records with window functions, `DISTINCT ON` included, are paged by the leading sort keys that partition every window. `WITH TIES` needs no rank once its filter has selected the records. The groups of an `unnest` key, and of any other outer grouping, are paged by a cursor. A nested `LIMIT` or `WITH TIES` above 100,000 becomes a filter: percentiles find the last record's sort keys, with three subqueries for each key. An `OFFSET` becomes a second such filter. An outermost `DISTINCT ON` without `ORDER BY` is ordered by its keys, as in PostgreSQL, so the export can have another order than the query. Still open: such a `LIMIT` that starts or ends between identical records, which no filter separates, or that takes over ten keys for both ends together; a `DISTINCT ON` without `ORDER BY` that is nested or has a `LIMIT` or `OFFSET`, where another order could select other rows; and some forms of `unnest`, below.
- **Test:** `TestRecordsOfAnOrderedSubqueryAreExportedInAnotherOrder`, `TestTiedRecordsAreExported`, `TestExportReplacesALargeLimitByAFilter`, `TestExportKeepsALargeLimitThatNoFilterReplaces`, `TestExportReplacesALargeLimitWithAnOffsetByAFilter`, `TestDistinctOnWithoutAnOrderExportsTheRowsOfTheQuery`, `TestLargeExportsWithAnOffsetOrDistinctOnMatchPostgres`, `TestPagesAddUpToTheResult`, `TestGroupsOfAnUnnestKeyAreExported`. `TestRecordsOfALimitedSubqueryAreExportedInAnotherOrder` expects the remaining failure. Of 132 random exports with a large limit, 117 equaled PostgreSQL 15 row by row, and 15 with a nested `LIMIT` were refused. Release 0.2.0 refused large limits and all open forms too.
- **Cost:** Each page of such a cursor computes all groups again, so the time is quadratic in their number: 7 s for 400,000 groups on two local workers.

## unnest

- **Cause:** The coordinator expanded the records while it bound the statement, so all of them had to fit one query.
- **Fix:** If that exceeds a size limit, an export is bound again, and a set-returning call of the outermost query on filtered records is a step of the plan. The pages are ranges of the sort keys and the columns of the records, and identical records are divided by their number.
- **Test:** `TestExportOfExpandedRecordsHasTheRowsOfTheQuery`. `TestLargeExportsWithAnOffsetOrDistinctOnMatchPostgres` compares three such exports of 200,000 to 500,000 rows with PostgreSQL 15 row by row.
- **Remains:** `unnest` in a subquery, after a window function, as the first sort key, or on a table with expired records, where the plan's check would refuse arrays that are answered now (`TestElementsOfAnOrderedUnnestAreExported`). An element as a later sort key, if over 100,000 rows have equal keys before it (`TestUnnestWithAnElementAsSecondSortKeyIsExported`); that error named `PARTITION BY`, and now names the element.
- **Regression:** The first version planned the expansion for exports of any size. A model tester of exports found two small ones that then failed: 90,000 wide rows ordered by an element exceeded the memory of one page, and a failing constant in an unselected `CASE` branch was evaluated. The plan's expansion is now only a fallback (`TestUnnestExportWithinTheLimitsOfAQueryIsComputedByBind`). Such a constant still fails an export that needs the fallback.
- **Cost:** A large export first runs one query that is refused, and runs its subqueries twice.
- **Attempts:** None is recorded for the remaining forms of `LIMIT`, `DISTINCT ON` and `unnest`. There was no time for one before release 0.5.0.
