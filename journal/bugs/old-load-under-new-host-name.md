# A file that 0.1.0 had loaded was counted twice under a new host name

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The same `ingest` in a new container stored 100 records again.
- **Cause:** Loads of other sources were found by a tag that 0.1.0 did not store.
- **Fix:** The catalog derives a tag from the first checkpoint in such a load's digest, which does not depend on the source. Trying the fingerprint of each old source would have taken 1,000 lookups per file.
- **Test:** `TestFileThatRelease010LoadedIsRefusedUnderANewHostName`.
- **Cost:** Two index keys per load of 0.1.0.
