# A bill of a retained period was refused as expired

- **Found by:** a model tester.
- **How it showed:** On a table with expired records, a bill with idle intervals failed in a scalar subquery, under `EXPLAIN`, and for a period without requests.
- **Cause:** The dry run that looks for a correlation checked the retention, although its bounds were placeholders. And only the padded grid bounded the scan by the series.
- **Fix:** That dry run plans nothing. Every join with a series bounds its other side by the first time of the series.
- **Test:** `TestRetainedPeriodIsAnsweredInEveryPlanOfAJoin`, `TestExpiredPeriodIsRefusedInEveryPlanOfAJoin`.
- **Cost:** None.
