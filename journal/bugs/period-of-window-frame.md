# A trailing total covered expired days

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** `RANGE interval '10 days' PRECEDING` was answered from five days.
- **Cause:** The retention check read a window's order as a plain sort, and a scalar subquery lost the origin of an array of times.
- **Fix:** A range of time is refused, peers are checked like group keys, and a scalar subquery must not return collected times.
- **Test:** `TestPeriodOfAWindowFrameIsRefused`
