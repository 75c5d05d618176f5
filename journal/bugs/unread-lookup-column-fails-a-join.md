# An unread column or an unmatched row of a lookup failed a join

- **Found by:** a model tester.
- **How it showed:** A join with a view that has `fee / seat_count` failed with `division by zero`, although it did not read that column, or matched no row with a zero. PostgreSQL answers.
- **Cause:** `computeLookup` computes all columns of all rows, before the binder knows which are read.
- **Fix:** After a value has made a lookup fail, the statement is bound again. The lookup then stores the operands of each column that can fail, and the joined row evaluates it, under a `CASE` in an outer join. Doing so always would evaluate the expression for each record instead of each row of the lookup. A key of the join is still computed for every row, as in PostgreSQL's hash join.
- **Test:** `TestJoinIgnoresAnErrorInAnUnreadLookupColumn`, `TestJoinIgnoresAnErrorInAnUnmatchedLookupRow`, `TestJoinFailsIfASelectedRowReadsAFailingLookupColumn`. The check of plans forces the deferral.
- **Cost:** Only such a statement pays: the failed lookup and the earlier subqueries run twice.
