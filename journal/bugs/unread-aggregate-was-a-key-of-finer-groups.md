# An unread aggregate failed as a key of finer groups

- **Found by:** A model tester of SQL and the console.
- **How it showed:** `sum(DISTINCT 100 / bytes)`, `array_agg(DISTINCT ...)`, and a mode or percentile beside `unnest` gave "division by zero" although the outer query did not read them.
- **Cause:** Their arguments are keys of an inner grouping, and the plan disabled only calls.
- **Fix:** Such a key becomes NULL if it can fail and no later step reads it.
- **Test:** `TestUnreadCallIsNoKeyOfFinerGroups`.
- **Cost:** None.
- **See also:** [Subqueries that run while they are bound](unread-column-of-a-materialized-subquery.md).
