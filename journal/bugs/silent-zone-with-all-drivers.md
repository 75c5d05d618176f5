# A silent zone that had all four drivers failed a query

- **Found by:** A model tester of the core under faults.
- **How it showed:** With every second of eight workers paused, a query with a timeout of 5 s got `shard_unavailable`, although the other zone had every extent.
- **Cause:** Drivers that had answered no ping counted against the limit of three attempts in a try.
- **Fix:** They count only against a limit of eight.
- **Test:** `TestSilentZoneWithAllDriversDoesNotFailAQuery`.
- **Cost:** A coordinator whose pings all go unanswered sends a query to eight workers instead of three. Eight silent drivers still cost the failure timeout.
