# A range join with a table of two rows was refused

- **Found by:** a model tester.
- **How it showed:** The bounds of the range were columns of a log with 300,000 records. The join failed because the ranges overlap too much, but worked with 1,800,000 records.
- **Cause:** Up to a million records, the table with the bounds becomes the lookup even if it is the larger one, since only it can be searched. Nothing followed a refusal.
- **Fix:** The statement is then bound again with the smaller table as the lookup. The memory must not decide the order of ties, so this applies only if a grouping hides that order.
- **Test:** `TestSmallerTableIsTheLookupIfTheLargerOneIsRefused`.
- **Cost:** The refused attempt comes first. An ungrouped join of this kind is still refused, and works as a `LEFT JOIN` from the log.
- **Open:** `TestUngroupedRangeJoinUsesTheSmallerTableIfTheLargerLookupIsRefused` expects that refusal. No attempt to fix it is recorded.
