# A purge of other days changed the rows of a join on an earlier snapshot

- **Found by:** a model tester.
- **How it showed:** `... JOIN objects ... ORDER BY ts LIMIT 3` gave other tied rows on the same snapshot after a purge, and its receipt did not verify.
- **Cause:** The smaller table becomes the lookup, and the other determines the order of ties. The size came from the extents that were left.
- **Fix:** For a partly purged table, the planner also chooses with the opposite bound of its earlier size. If the side differs, the statement fails as `expired`, unless a grouping hides the order. The catalog has no size of a table for each snapshot, and a choice by the schema alone would fail for two tables with times.
- **Test:** `TestJoinExpiresIfAPurgeMayHaveChangedItsOrder`.
- **Cost:** Once an unpinned snapshot's log has become smaller than the other table, its ungrouped joins expire, even if their order has no ties.
