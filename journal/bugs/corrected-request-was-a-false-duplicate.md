# A corrected request was a false duplicate of a legacy batch

- **Found by:** a model tester of writes.
- **How it showed:** 0.2.0 quarantined all records of a `dedup=content` batch that lacked `date_order`. After the upgrade, the body with `date_order=dmy` got 200 as a duplicate, and no record was stored.
- **Cause:** With few columns, the [search of column prefixes](retry-after-legacy-add-column.md) rejects every record for an unknown field. That digest covers only the text of the body, whatever the options, and [a match had become a duplicate](legacy-retry-refused-although-equal.md).
- **Fix:** A legacy batch without a record is no original if the request has valid records. The search is then repeated without such batches, since the earlier release may have stored the correction too. Without a match, the request is stored if no record is valid with the default options. Otherwise it may be a retry after `ADD COLUMN` or the removal of a wrong option. The catalog has the same state after both, so it gets a 409 that names the remedy. The first fix answered that case as a duplicate, which dropped the corrected records.
- **Test:** `TestRequestThatRemovesAWrongOptionOfAnEmptyLegacyBatchIsNoDuplicate`, `TestCorrectedRequestForAnEmptyLegacyBatchIsStoredOnce`, `TestCorrectedRequestIsStoredAfterAddColumnByThisRelease`, `TestCorrectedRequestThatAnEarlierReleaseStoredIsNotStoredAgain`.
- **Cost:** Two more parses and a second search, only for a request that matches such a batch. For 7 days after the upgrade, the retry of such a batch after `ADD COLUMN` gets that 409 too.
- **Still open:** A retry after `ADD COLUMN` that needs its options is stored, once, as 0.2.0 did (`TestRetryOfAnEmptyLegacyBatchThatNeedsItsOptionsIsDuplicate`).
- **Failed attempt:** A request was a duplicate if, with its own options, the columns of the upgrade reject all its records. That test passed, but `TestCorrectedRequestIsStoredAfterAddColumnByThisRelease` lost its record, which is worse than storing a quarantined one.
- **No exact fix exists:** The two tests differ only in whether the first request had `date_order=dmy`. On real processes, 0.2.0 gave both the same reply and the same row of rejects, whose message names only the unknown field. The digest covers only the body. So the same state and request must be a duplicate in one case and stored in the other.
