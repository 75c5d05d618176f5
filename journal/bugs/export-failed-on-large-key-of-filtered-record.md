# An export failed on an oversized or unsupported sort key of a filtered record

- **Found by:** A model tester of recent fixes.
- **How it showed:** `WHERE n <= 10 ORDER BY customer, repeat('x', n::int)` above a large partition failed with `too_large` for a record with `n` of 5,000,000. A computed time zone failed as `unsupported`.
- **Cause:** The guard of the page keys caught only `invalid_input`.
- **Fix:** It also catches these two codes, including the limit on the text arguments that one expression holds at once. A page must then fail for each kept record that the guard has ordered as failing. Both evaluate the key as one program, except that the guard inlines a generated column that older records lack. `expression.Isolate` gives that column its own limit; without it, a record was exported out of order.
- **Test:** `TestSortKeyMayBeTooLargeOrUnsupportedOnlyForFilteredRecords`, `TestSortKeyMayHaveTooManyArgumentBytesForAFilteredRecord`, `TestArgumentBytesOfAGeneratedColumnDoNotReorderTheExport`.
- **Cost:** Plans have a further internal function. A key with such a column can hold twice the limit.
