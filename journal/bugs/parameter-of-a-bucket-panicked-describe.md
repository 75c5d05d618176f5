# A parameter as the origin of `date_bin` closed the PostgreSQL session

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** Describe of `GROUP BY date_bin('5 minutes', ts, $1)` panicked, also in 0.2.0.
- **Cause:** `FindBucket` decoded the name of a placeholder as a time.
- **Fix:** It decodes only constants.
- **Test:** `TestDescribeAcceptsAnUnknownOriginOrOffset`.
- **Cost:** None.
