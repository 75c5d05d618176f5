# A retry got 409 although it provably equals a legacy batch

- **Found by:** a model that was checking when a retry gets 409.
- **How it showed:** 0.2.0 quarantined a record and added its column. After the upgrade, the same request got "it cannot be determined whether the request is a retry", with a key too.
- **Cause:** Each match of a column prefix counted as uncertain, and so did any `ignore` with a column added after the upgrade.
- **Fix:** The digest covers the text of each reject. So a match is a duplicate if the original has only rejects (unless the request [may correct its options](corrected-request-was-a-false-duplicate.md)), or if no accepted record can have a value for a later column. That excludes only `ignore=*`, access logs, a column nested in an ignored field, and a field that fills two columns.
- **Test:** `TestRetryThatDiscardedNoValueIsDuplicateAfterAddColumnByAnEarlierRelease`, `TestLegacyRetryThatDiscardedNoValueIsDuplicateAfterAddColumn`.
- **What stays a 409:** With those options, the stored state is the same whether the first request had this request's value, another one or none. A key does not decide it if an earlier release may have added the column, since a reused key with more fields must be a conflict. Nor does the digest of the body under which the rejects were stored: they were stored first, also by a request that then failed or got 409.
