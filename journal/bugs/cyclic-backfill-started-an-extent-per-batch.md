# A backfill that cycled through over 64 days started an extent per batch

- **Found by:** a model tester.
- **How it showed:** 1,800 batches of 90 days made 1,762 extents.
- **Cause:** Each batch evicted the least recently used writer of a past day.
- **Fix:** There is no limit, and the past days of a shard end together; see [extents by day](../extents-by-day.md).
- **Test:** `TestPastDaysKeepTheirExtentsUntilTheBackfillIsIdle`.
- **Cost:** The days of a backfill get their day files only after all of it.
