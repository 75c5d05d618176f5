# A join of a retained period was refused as expired if the log was the lookup

- **Found by:** a model tester.
- **How it showed:** `accounts LEFT JOIN requests ... WHERE ts >= bound` failed, and so did a view of an inner join once expiry had made the log the smaller table.
- **Cause:** A lookup is computed while `FROM` is bound, before most conditions are known.
- **Fix:** A condition of `WHERE` that rejects unmatched rows also filters the nullable side. So does one of an outer query, if each subquery or view in between only selects the columns that it reads; it is bound with the outer query's zone, not the view's. After `expired`, an inner join is bound again with the log as the probing side.
- **Test:** `TestRetainedPeriodIsAnsweredInEveryPlanOfAJoin`, `TestBoundOfAnOuterQueryReachesTheNullableSideOfAJoin`, `TestFilterOfTheNullableSideKeepsTheRowsOfAnOuterQuery`. The check of plans forces the filter on complete tables.
- **Cost:** The refused attempt comes first. A bound in an outer query still does not pass a subquery that groups or sorts, or that computes the bounded column (`TestBoundOfAnOuterQueryReachesTheNullableSideThroughAGrouping` expects that failure). That needs lookups that are computed after the whole statement is bound.
- **Attempts:** None is recorded for those subqueries. There was no time for one before release 0.5.0.
