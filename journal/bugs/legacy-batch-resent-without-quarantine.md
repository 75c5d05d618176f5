# A legacy batch with rejects counted twice without quarantine

- **Found by:** a model tester of writes.
- **How it showed:** 0.2.0 stored one of two records of a `dedup=content` batch, quarantined the other, and added its column. After the upgrade, the body without `on_error=quarantine` was stored: 3 records instead of 1.
- **Cause:** The [search of column prefixes](retry-after-legacy-add-column.md) used the options of the retry, so each prefix with a reject was skipped.
- **Fix:** It always parses with quarantine. The request then gets the 409 of any partly quarantined batch, or is stored if the original has no record.
- **Test:** `TestLegacyBatchWithRejectsIsNotStoredAgainWithoutQuarantine`, `TestLegacyBatchOfOnlyRejectsIsStoredOnceWithoutQuarantine`.
- **Cost:** Requests without quarantine now pay for [that search](legacy-search-timed-out-on-optional-fields.md) too.
