# An export failed on an oversized or unsupported sort key of a filtered record

- **Found by:** A model tester of recent fixes.
- **How it showed:** `WHERE n <= 10 ORDER BY customer, repeat('x', n::int)` above a large partition failed with `too_large` for a record with `n` of 5,000,000. A computed time zone failed as `unsupported`.
- **Cause:** The guard of the page keys caught only `invalid_input`.
- **Fix:** It also catches these two codes, including the limit on the text arguments that one expression holds at once. A page must then fail for each kept record that the guard has ordered as failing. Both evaluate the key as one program, except that the guard inlines a generated column that older records lack. `expression.Isolate` gives that column its own limit; without it, a record was exported out of order.
- **Test:** `TestSortKeyMayBeTooLargeOrUnsupportedOnlyForFilteredRecords`, `TestSortKeyMayHaveTooManyArgumentBytesForAFilteredRecord`, `TestArgumentBytesOfAGeneratedColumnDoNotReorderTheExport`.
- **Cost:** Plans have a further internal function. A key with such a column can hold twice the limit.

## Keys that are large but valid

- **Found by:** A model tester of SQL and clients.
- **How it showed:** With 2,000 removed records whose keys had 1 MB each, the export failed with "the values of an expression for one batch exceed the worker's memory for queries".
- **Cause:** The guard replaced only keys that fail.
- **Fix:** A text or array page key above 4,096 bytes is NULL for a record that a filter is certain to remove before the query reads that key. Shorter keys stay, because they divide the removed records among pages.
- **Test:** `TestPageKeyOfAFilteredRecordIsShort`, `TestLongSortKeysOfSelectedAndFilteredRecordsAreExported`.
- **Cost:** A scan evaluates those filters twice more, and the key of a removed record once more. Removed records with long keys tie, so more than a page of them is refused if no later page key divides them.
- **Filters on a window result:** The scan cannot evaluate them, so the first 1,024 characters of a text key precede the whole key among the page keys (`TestRecordsThatAWindowResultFiltersAreDividedByAKeyPrefix`). An export of 152,000 records, 2,000 of them removed and with keys of 1 MB, failed before, and now has the rows of PostgreSQL 15 after 8 to 11 s. Records with equal keys cost one more division.
- **Still open:** The whole key of such a removed record is computed if it is an array, or if over a page of records share its prefix. `TestPageKeyOfARecordThatAWindowResultFiltersIsShort` expects that failure.
- **Attempts:** None is recorded for an array or a shared prefix. There was no time for one before release 0.5.0.
