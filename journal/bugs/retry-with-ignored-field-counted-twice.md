# A retry with an ignored or quarantined field counted twice after ADD COLUMN

- **Found by:** a model tester of the catalog.
- **How it showed:** The same JSON request gave 4 records instead of 2, or 409.
- **Cause:** The digest covered the parsed records and the rejects.
- **Fix:** That of [the retry of an access log](retry-after-add-column-counted-twice.md). A duplicate stores no rejects, and reports the count of its original.
- **Test:** `TestRetryAfterAddColumnIsDuplicate`.
