# A retry counted twice after ADD COLUMN by an earlier release

- **Found by:** a model that was fixing retries across an upgrade.
- **How it showed:** 0.2.0 stored a `dedup=content` batch and added a column that its body fills. A retry after the upgrade was stored again.
- **Cause:** Earlier releases did not record when they added a column, so only the columns of the upgrade were tried.
- **Fix:** The catalog keeps the revision of their last change to any table. While a remembered batch of a table can be older, a worker also looks up the digest for each prefix of the columns. If values may have been [discarded](legacy-retry-refused-although-equal.md), a match may be a retry or a batch that fills the original's NULLs, so it gets a 409 that names the original and the remedy.
- **Test:** `TestRetryAfterAddColumnByAnEarlierReleaseIsNotStored`, `TestLegacyColumnsAreUncertainWhileAnIdentityPrecedesThem`, `TestSearchOfColumnPrefixesDoesNotParseOncePerColumn`.
- **Cost:** Until 7 days after that change, further parses per earlier release: with 64 columns, [up to 8 as a rule](legacy-search-timed-out-on-optional-fields.md). One parse per column [was too slow](upgrade-slowed-content-batches.md), so the digests are predicted from one parse, with a bisection where another contradicts it.
