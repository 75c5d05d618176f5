# An export failed on an oversized or unsupported sort key of a filtered record

- **Found by:** A model tester of recent fixes.
- **How it showed:** `WHERE n <= 10 ORDER BY customer, repeat('x', n::int)` above a large partition failed with `too_large` for a record with `n` of 5,000,000. A computed time zone failed as `unsupported`.
- **Cause:** The guard of the page keys caught only `invalid_input`.
- **Fix:** It also catches these two codes. The limit on the text arguments that one expression holds at once still applies to every record: it depends on how the expression is divided into steps, so a page could accept a record that the guard had ordered as failing.
- **Test:** `TestSortKeyMayBeTooLargeOrUnsupportedOnlyForFilteredRecords`.
- **Cost:** None.
- **Still open:** That limit on arguments (`TestSortKeyMayHaveTooManyArgumentBytesForAFilteredRecord`).
