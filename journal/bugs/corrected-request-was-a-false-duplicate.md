# A corrected request was a false duplicate of a legacy batch

- **Found by:** a model tester of writes.
- **How it showed:** 0.2.0 quarantined all records of a `dedup=content` batch that lacked `date_order`. After the upgrade, the body with `date_order=dmy` got 200 as a duplicate, and no record was stored.
- **Cause:** With few columns, the [search of column prefixes](retry-after-legacy-add-column.md) rejects every record for an unknown field. That digest covers only the text of the body, whatever the options, and [a match had become a duplicate](legacy-retry-refused-although-equal.md).
- **Fix:** A legacy batch without a record is no original if the request has valid records, and none with the default options. The search is then repeated without such batches, since the earlier release may have stored the correction too.
- **Test:** `TestCorrectedRequestForAnEmptyLegacyBatchIsStoredOnce`, `TestCorrectedRequestIsStoredAfterAddColumnByThisRelease`, `TestCorrectedRequestThatAnEarlierReleaseStoredIsNotStoredAgain`.
- **Cost:** Two more parses and a second search, only for a request that matches such a batch.
- **Still open:** The catalog has the same state after both histories, so the rule errs in two cases. A correction of a body that is valid with the default options stays a duplicate (`TestRequestThatRemovesAWrongOptionOfAnEmptyLegacyBatchIsStored`). A retry after `ADD COLUMN` that needs its options is stored, once, as 0.2.0 did (`TestRetryOfAnEmptyLegacyBatchThatNeedsItsOptionsIsDuplicate`). Storing every such request, or refusing it, would make no retry of such a batch a duplicate. The messages of the stored rejects could decide more cases, but the write path cannot read a table; that was not tried.
