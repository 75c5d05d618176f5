# Equal intervals formed separate groups

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** `1 mon` and `30 days` differed in `GROUP BY`, `count(DISTINCT)`, `mode`, and in the order of a limit or an export.
- **Cause:** Scans compare whole keys, and only numerics were normalized for them.
- **Fix:** Intervals, and arrays of numerics or intervals, are normalized too. A mode counts each form, and then adds up the equal ones.
- **Test:** `TestSameAnswersAsPostgres/equal_values.sql`, `TestModeOfIntervalsNeedsNoSingleRecords`
- **Costs and alternatives:** A mode of intervals, other than a difference of two times, counts every distinct value instead of pruning, and an export of groups that is ordered by such a key has the limit of 100,000 rows. A normalized mode would print `30 days` where every record has `1 mon`.
