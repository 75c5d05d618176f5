# A retry across an upgrade counted twice

- **Found by:** a model tester of the operator's tools.
- **How it showed:** 0.1.0 had quarantined a line that 0.2.0 accepts, so the retry had another digest.
- **Cause:** The digest depended on the parser.
- **Fix:** That of [the retry of an access log](retry-after-add-column-counted-twice.md). Identities of 0.1.0 and 0.2.0 lack that digest. For 7 days after the upgrade, a worker therefore also parses the body by the rules of those releases (`logformat.RuleSet`) and with each shorter list of columns, up to 64 MiB of input per release.
- **Test:** `TestRetryOfALegacyBatchIsDuplicate`, `TestOpensEveryFixture`, and `TestRuleSetsReproduceEarlierReleases`, whose expected digests come from the source code of both releases.
- **Cost:** In those days each `dedup=content` batch is parsed three times; with `ignore`, quarantine or an access log, up to twice more per column. Such a batch is also a duplicate of an old one that differs only by NULLs in the last columns, since nothing records which columns the table had then.
