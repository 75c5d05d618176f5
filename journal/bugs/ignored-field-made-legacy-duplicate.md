# A batch that filled a new column was a duplicate of a legacy batch

- **Found by:** a model that was fixing retries across an upgrade.
- **How it showed:** After an upgrade and `ADD COLUMN`, a `dedup=content` batch that differed from one of 0.2.0 only in that column got 200 and was not stored.
- **Cause:** With `ignore` or an access log, the earlier release would have discarded the field, so the batch had the digest of a retry.
- **Fix:** The retry and the new batch are the same bytes against the same stored state, so the request gets a 409 that names the original and the remedy. It is a duplicate only if its digest is the same with all columns, or if no field can be discarded.
- **Test:** `TestBatchThatAddsAnIgnorableFieldToALegacyBatchIsStored`.
- **Cost:** A true retry of this kind gets the 409 too, so `TestRetryOfALargeLegacyBatchIsDuplicateAfterManyAddedColumns` now expects it for a body that fills a new column. A key or a sequence states which batch is meant, so it stays a duplicate (`TestKeyIdentifiesALegacyBatchWhoseFieldWasIgnored`); its misuse for a batch that differs only in an ignored field is not noticed, as in the earlier releases.
