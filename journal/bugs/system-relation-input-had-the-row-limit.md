# Aggregates of a system relation with over 100,000 rows were refused

- **Found by:** A model tester of the core.
- **How it showed:** With 480 tables of 250 columns, `SELECT count(*) FROM information_schema.columns` got 413. The fix for the memory of system relations had introduced it.
- **Cause:** The limit on a result's rows was applied to the input of a grouping, a sort or a limit.
- **Fix:** It applies only after a projection.
- **Test:** `TestRowLimitAppliesToTheResultOfASystemRelation`.
- **Cost:** None.
