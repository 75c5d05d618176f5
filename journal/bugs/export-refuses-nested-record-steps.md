# An export refuses records with further steps

- **Found by:** a model tester of exports.
- **How it showed:** Over 100,000 records of an ordered subquery were refused in another order.
- **Cause:** `FindEnding` allows only one sort and one limit.
- **Fix:** Not attempted.
- **Test:** `TestRecordsOfAnOrderedSubqueryAreExportedInAnotherOrder` expects the failure.
- **Cost:** None.
