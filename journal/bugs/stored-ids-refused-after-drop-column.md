# The retry of a stored `dedup=record` batch got 400 after `DROP COLUMN`

- **Found by:** a model tester.
- **How it showed:** A batch whose header, fields, `map` or `set` named the dropped column was refused, although all its records were stored.
- **Cause:** A refusal was checked against earlier batches only for the other kinds of deduplication.
- **Fix:** The worker parses a refused body again without the missing columns, and acknowledges it if all its IDs are duplicates. A record that was quarantined and is valid without the column could be a correction, so its batch stays refused.
- **Test:** `TestRetryOfStoredIDsIsADuplicateAfterDropColumn`.
- **Open:** That batch, and one with a bad record without an ID, still get 400 (`TestRetryOfABatchWithRejectsIsADuplicateAfterDropColumn`). The IDs do not show that such a record was sent before, so acknowledging the batch could lose it. A fix must store the digest of each request, and was not tried.
- **Cost:** A second parse of a refused body, and one lookup if that succeeds.
