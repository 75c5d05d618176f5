# A join of a retained period was refused as expired if the log was the lookup

- **Found by:** a model tester.
- **How it showed:** `accounts LEFT JOIN requests ... WHERE ts >= bound` failed, and so did a view of an inner join once expiry had made the log the smaller table.
- **Cause:** A lookup is computed while `FROM` is bound, before most conditions are known.
- **Fix:** A condition of `WHERE` that rejects unmatched rows also filters the nullable side. After `expired`, an inner join is bound again with the log as the probing side.
- **Test:** `TestRetainedPeriodIsAnsweredInEveryPlanOfAJoin`; `TestBoundOfAnOuterQueryReachesTheNullableSideOfAJoin` expects the failure that is left.
- **Cost:** The refused attempt comes first. A bound in an outer query still does not reach the nullable side of an outer join; that needs lookups that are computed after the whole statement is bound.
