# Open: an unread column of a lookup fails a join

- **Found by:** a model tester.
- **How it showed:** A join with a view that has `fee / seat_count` failed with `division by zero`, although it did not read that column. PostgreSQL answers.
- **Cause:** `computeLookup` computes all columns of all rows, before the binder knows which are read.
- **Fix:** None was attempted. A second pass could evaluate such columns after the join, as `deferFailingColumns` does for a join on the coordinator. It would change the NULLs of outer joins and the retention check of lookups, and the check of plans generates no expression that fails.
- **Test:** `TestJoinIgnoresAnErrorInAnUnreadLookupColumn`, an expected failure.
- **Cost:** The statement fails; no answer is wrong.
