# An unread aggregate failed as a key of finer groups

- **Found by:** A model tester of SQL and the console.
- **How it showed:** `sum(DISTINCT 100 / bytes)`, `array_agg(DISTINCT ...)`, and a mode or percentile beside `unnest` gave "division by zero" although the outer query did not read them.
- **Cause:** Their arguments are keys of an inner grouping, and the plan disabled only calls.
- **Fix:** Such a key becomes NULL if it can fail and no later step reads it.
- **Test:** `TestUnreadCallIsNoKeyOfFinerGroups`.
- **Cost:** None.
- **Still open:** Each side of a join or of `UNION ALL`, each grouping set and the input of `unnest` runs while it is bound, before the outer select list is known (`TestUnreadAggregateOfAMaterializedSubqueryIsNotEvaluated`). A fix needs a second binding pass, and was not tried. The same test has a grouping by `unnest` over a window function, where `Step.MapExpressions` drops `KeyCalls` before the unread keys are disabled.
