# A step of the time ended the lookup of legacy batches early

- **Found by:** a model that was reading the code.
- **How it showed:** In a test, the table reported no identities of earlier releases after a step of 14 days, although the catalog still remembered one. Its retry could have counted twice.
- **Cause:** The report used the catalog time, and the identities the clock of lifetimes.
- **Fix:** Both use the latter.
- **Test:** `TestLegacyIdentitiesAreReportedAfterATimeStep`.
- **Cost:** None.
