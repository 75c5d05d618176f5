# The option `time_zone=GMT+02:00` meant two hours behind UTC

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** A query with `--time-zone GMT+02:00` had a period four hours from the one that Java means by that name. Exports and ingest loaded their zone in the same way.
- **Cause:** `LoadZone` accepts that form, with PostgreSQL's sign, because pgJDBC sends it. It also served the options, which are documented as IANA names.
- **Fix:** The options refuse it, except in a request that repeats a receipt. A constant zone argument is refused too, unless it is the session's zone, in a generated column of an earlier release, or repeats a receipt.
- **Failed attempt:** The first check had no exception for receipts. A model tester of upgrades showed that correct ones of 0.2.0 then failed to verify (`TestFixedOffsetIsAcceptedAsAnArgumentToRepeatAReceipt`).
- **Still open:** A zone from a column keeps PostgreSQL's meaning (`TestFixedOffsetInAColumnIsRefusedAsAZone`). The check runs when a statement is bound; one for each row was not tried. A model that reviewed the fix found that the suffix of a time literal escapes it too (`TestFixedOffsetInATimeLiteralIsRefused`). Both reach `loadNamedZone`, where the check belongs.
- **Test:** `TestFixedOffsetIsAZoneArgumentOnlyIfTheSessionHasIt`, `TestOnlyAnExistingGeneratedColumnMayHaveAFixedOffset`, `TestFixedZoneIsAcceptedOverHTTPOnlyToRepeatAReceipt`, and the invalid options of `logformat`.
- **Cost:** A script that passes such a zone gets an error.
