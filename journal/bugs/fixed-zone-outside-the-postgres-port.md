# The option `time_zone=GMT+02:00` meant two hours behind UTC

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** A query with `--time-zone GMT+02:00` had a period four hours from the one that Java means by that name. Exports and ingest loaded their zone in the same way.
- **Cause:** `LoadZone` accepts that form, with PostgreSQL's sign, because pgJDBC sends it. It also served the options, which are documented as IANA names.
- **Fix:** The options refuse it, except in a request that repeats a receipt. `loadNamedZone` refuses it in a zone argument and in the text of a `timestamptz`, unless it is the session's zone, in a generated column of an earlier release, or repeats a receipt. A call carries that exception to the workers.
- **Failed attempt:** The first check had no exception for receipts. A model tester of upgrades showed that correct ones of 0.2.0 then failed to verify (`TestFixedOffsetIsAcceptedAsAnArgumentToRepeatAReceipt`).
- **Incomplete attempt:** A check of constant arguments in the binder missed a zone from a column and, as a model that reviewed the fix found, the suffix of a time literal.
- **Test:** `TestFixedOffsetInAColumnIsRefusedAsAZone`, `TestFixedOffsetInATimeLiteralIsRefused`, `TestOnlyAnExistingGeneratedColumnMayReadAFixedOffset`, `TestFixedOffsetIsAZoneArgumentOnlyIfTheSessionHasIt`, `TestOnlyAnExistingGeneratedColumnMayHaveAFixedOffset`, `TestFixedZoneIsAcceptedOverHTTPOnlyToRepeatAReceipt`, and the invalid options of `logformat`.
- **Cost:** A script that passes such a zone gets an error, as does a cast of a text column that has one. A query that repeats the expression of an earlier generated column with a zone from a column computes it instead of reading it.
