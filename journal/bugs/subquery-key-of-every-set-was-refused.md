# A repeated key with a subquery was refused although every grouping set had it

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** `GROUP BY c IN (SELECT ...), c, ROLLUP (pop)` with a `CASE` on the first key was refused. 0.2.0 answered it correctly.
- **Cause:** [The check](subquery-in-a-grouping-key.md) ignored the sets.
- **Fix:** It refuses only if some set lacks one of the keys concerned. So does the check of widening casts, which also took `coalesce(pop, 'x')::varchar(20)` for one, although a quoted literal removes the declared length.
- **Test:** `TestRepeatedSubqueryKeyOfEveryGroupingSetIsAnswered`, `TestCastOfACoalesceWithALiteralIsNoWideningCast`.
- **Cost:** None.
