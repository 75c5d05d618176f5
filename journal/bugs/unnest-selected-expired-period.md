# `unnest` could count a partly expired period

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** `unnest(CASE WHEN ts ... END)` counted only the retained records. Conversely, `GROUP BY ts, other_ts` was refused.
- **Cause:** The expansion dropped rows without a check, and each key was checked alone.
- **Fix:** An array whose length depends on a time gets `expired`. A time key admits other timestamps as keys.
- **Test:** `TestUnnestCannotSelectAnExpiredPeriod`, `TestTimeKeyCompletesTheGroupsOfOtherTimestamps`
- **Costs:** None.
