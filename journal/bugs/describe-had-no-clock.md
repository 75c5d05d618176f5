# Describe evaluated `now()` as the year 1

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** With pgx and asyncpg, `generate_series(now() - interval '24 months', now(), '1 month')` gave "timestamp out of range".
- **Cause:** Describe bound the statement without a clock or a zone, and evaluated the bounds of series and `LIMIT`.
- **Fix:** It has the coordinator's clock and the session's zone, and evaluates no such bound, because the execution may have another clock.
- **Regression:** At first, Describe refused a join of records that have only an `OFFSET`, because it omitted that step (`TestDescribeAcceptsAnUnknownOriginOrOffset`).
- **Test:** `TestDescribeDoesNotFailForTheValueOfTheClock`.
- **Cost:** An invalid bound is reported at Execute instead of Describe.
