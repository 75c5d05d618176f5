# The option `time_zone=GMT+02:00` meant two hours behind UTC

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** A query with `--time-zone GMT+02:00` had a period four hours from the one that Java means by that name. Exports and ingest loaded their zone in the same way.
- **Cause:** `LoadZone` accepts that form, with PostgreSQL's sign, because pgJDBC sends it. It also served the options, which are documented as IANA names.
- **Fix:** The options refuse it, except in a request that repeats a receipt. Inside SQL text it keeps PostgreSQL's meaning, on which stored receipts and generated columns depend. The manual had said that it is refused there.
- **Test:** `TestFixedZoneIsAcceptedOverHTTPOnlyToRepeatAReceipt`, and the invalid options of `logformat`.
- **Cost:** A script that passes such a zone gets an error.
