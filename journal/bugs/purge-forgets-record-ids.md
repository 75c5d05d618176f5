# A purge made `dedup=record` forget recent IDs

- **Found by:** a model tester.
- **How it showed:** After a purge, a retry got 410, became a reject, or with another time was stored again.
- **Cause:** The stored batches were the only record of the IDs.
- **Fix:** The catalog takes over their digests before the extent is deleted. [Purged IDs](../purged-record-ids.md) has the design.
- **Test:** `TestPurgedIDsStayDuplicatesUntilTheWindowPassesThem`, `TestDigestsOfPurgedIDsAreSweptAfterTheirWindow`.
- **Cost:** About 30 bytes of catalog per purged ID of a window, and 10 s before an extent with 900,000 of them is deleted.
