# A purge deleted nothing of logs that were loaded newest first

- **Found by:** a model tester.
- **How it showed:** 40 daily files in the order of `access.log*` became one extent. With a retention of 10 days, `purge` deleted 0 records and left 731 expired ones.
- **Cause:** A writer ended its extent only at a newer day.
- **Fix:** Each past day has its own writer; see [extents by day](../extents-by-day.md).
- **Test:** `TestExtentsHoldAdjacentDaysInAnyOrderOfBatches`, `TestPastDaysKeepTheirExtentsUntilTheBackfillIsIdle`, `TestGroupEndsBeforeAMuchNewerDay`.
- **Cost:** An extent per day and worker, as for a backfill in time order. Existing extents are not split.
