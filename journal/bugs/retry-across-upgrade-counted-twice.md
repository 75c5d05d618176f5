# A retry across an upgrade counted twice

- **Found by:** a model tester of the operator's tools.
- **How it showed:** 0.1.0 had quarantined a line that 0.2.0 accepts, so the retry had another digest.
- **Cause:** The digest depended on the parser.
- **Fix:** That of [the retry of an access log](retry-after-add-column-counted-twice.md). Identities of 0.1.0 and 0.2.0 lack that digest. For 7 days after the upgrade, a worker therefore also parses the body by the rules of those releases (`logformat.RuleSet`) and [with the columns of the upgrade](new-batch-taken-for-legacy-duplicate.md).
- **Test:** `TestRetryOfALegacyBatchIsDuplicate`, `TestOpensEveryFixture`, and `TestRuleSetsReproduceEarlierReleases`, whose expected digests come from the source code of both releases.
- **Cost:** In those days each `dedup=content` batch is parsed three times.
