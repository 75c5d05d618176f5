# An interval kept a fraction that PostgreSQL drops

- **Found by:** A model tester of SQL and clients.
- **How it showed:** `interval '1:30 1.5 day'` was `1 day 13:30:00`. PostgreSQL 15 returns `1 day 01:30:00`.
- **Cause:** PostgreSQL reads the fields from right to left, and `hh:mm` overwrites the microseconds that a fraction of a day, week or month has spilled.
- **Fix:** A field that adds part of a day after `hh:mm` is refused. Matching PostgreSQL would silently drop half a day. A generated column of evaluator version 0 keeps the sum.
- **Test:** `TestIntervalFieldsInAnyOrderMatchPostgresOrAreRefused`, `TestOnlyOutdatedGeneratedColumnReadsAFractionAfterAClockTime`.
- **Cost:** A generated column of 0.2.0 that casts a text to an interval no longer replaces its expression in a query.
