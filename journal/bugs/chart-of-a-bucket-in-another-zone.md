# The chart had false empty intervals for a bucket in another zone

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** In a UTC console, five days of `date_trunc('day', ts, 'America/New_York')` around a clock change showed "93 of 98 intervals are empty, assuming 1 hour each". `'15 min'` was not recognized.
- **Cause:** The chart measured buckets only in UTC and in the request's zone, and knew no abbreviated units.
- **Fix:** Days may differ by a clock change, months are identified independently of the zone, and the usual abbreviations are known.
- **Test:** `TestChartHasTheIntervalsOfABucketWithAZoneOrAnAbbreviation`.
- **Cost:** None.
