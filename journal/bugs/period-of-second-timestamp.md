# A day of a second timestamp was answered although records had expired

- **Found by:** A model tester of the dispute tools.
- **Symptom:** A bill by `ended_at` lacked a session that began before the cutoff.
- **Cause:** The retention check treated every timestamp like the time column.
- **Fix:** Only the time column admits a bound or a key. The same holds for the result of an aggregate or a window function, such as `max(ts)`.
- **Test:** `TestPeriodOfAnotherTimestampIsRefused`
- **Costs and alternatives:** `TestOtherQueriesCoverExactlyTheRetainedRecords` required the wrong answer for one statement, which moved to the refused ones.
