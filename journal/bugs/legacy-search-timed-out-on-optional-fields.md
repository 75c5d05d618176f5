# A batch with optional fields timed out for 7 days after an upgrade

- **Found by:** a model tester of writes.
- **How it showed:** With 64 columns, 9 MB of JSON with `dedup=content` and quarantine got 504 after 30 s.
- **Cause:** Each column prefix rejected other records, so the [bisection](retry-after-legacy-add-column.md) parsed the body once per column and release, and formatted a message for each reject.
- **Fix:** Earlier releases stored the rejects first, under a digest of the body. Without that identity, only prefixes without rejects can match, which takes no parse unless fields are discarded. With it, the search bisects for its number of rejects, and tries all prefixes only if that finds nothing. These parses format no messages.
- **Test:** `TestNewBatchWithOptionalFieldsIsNotParsedOncePerColumn`, `TestRetryWithOptionalFieldsIsNotParsedOncePerColumn`, `TestPrefixSearchFindsTheDigestsOfAParsePerPrefix`, `TestTableReportsThatItsLegacyRejectsMayBeElsewhere`.
- **Cost:** Two or three more calls to the catalog. A new batch of 9 MB took 0.5 s with 64 columns and 1.2 s with 250, and a retry 0.9 s and 4.9 s (one run on a loaded machine). A body is recognized for 7 days from the attempt that stored its rejects.
- **Still open:** If the table of rejects may have been dropped, that identity proves nothing, and all prefixes are tried (`TestBatchIsNotParsedOncePerColumnAfterItsLegacyRejectsWereDropped`). The catalog keeps no name of a deleted table, so any that is older than the table of rejects counts. 64 columns then took 7 s, and 250 got 504. Skipping the search would count records twice. Each prefix has its own digest of all its cells, so even without parses the cost is columns times cells: hashing alone was 8% of a profile.
- **Failed attempt:** The search parsed the body twice, with one column and with all, and derived each prefix's records and rejects from the last non-NULL column of each record. That test passed. But with 250 columns, 1 MiB of one-field records took 11 s of CPU for one of the two releases (one run on a loaded machine), so a large batch would still get 504. It also missed a digest in `TestPrefixSearchFindsTheDigestsOfAParsePerPrefix`, which would be a double count: a parsed record does not show a field that is `null`.
