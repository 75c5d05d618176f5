# The retry of a stored `dedup=record` batch got 400 after `DROP COLUMN`

- **Found by:** a model tester.
- **How it showed:** A batch whose header, fields, `map` or `set` named the dropped column was refused, although all its records were stored.
- **Cause:** A refusal was checked against earlier batches only for the other kinds of deduplication.
- **Fix:** The worker parses a refused body again without the missing columns, and acknowledges it if it has no new ID. A bad record without an ID could be new, and one that is valid only without the column could be a correction, so both are quarantined again. That needs no digest of the request, which would not survive rebatching.
- **Test:** `TestRetryOfStoredIDsIsADuplicateAfterDropColumn`, `TestRetryOfABatchWithRejectsIsADuplicateAfterDropColumn`.
- **Cost:** A second parse of a refused body, and one lookup if that succeeds; a third parse and another lookup if some record is no duplicate.
