# A retry with another `on_error` counted twice after ADD COLUMN

- **Found by:** a model that was fixing resent rejects.
- **How it showed:** With `dedup=content`, the records that the first request had stored were stored again.
- **Cause:** The digest of a request covered `on_error`.
- **Fix:** It omits the option, and the catalog remembers whether the original had rejects. A request without quarantine is a duplicate only of an original without any. Otherwise it gets a 409, unless it has `dedup=content` and the original stored no record: then it is stored under a second digest.
- **Test:** `TestRetryWithAnotherOnErrorStoresNoRecordTwice`, `TestResentQuarantinedBodyIsStoredOnce`, `TestRetryOfAPartlyQuarantinedLegacyBatchWithoutQuarantineIsRefused`.
- **Cost:** One byte per identity of a batch with rejects.
