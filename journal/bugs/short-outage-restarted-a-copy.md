# Half a second of connection resets discarded a copy of the catalog

- **Found by:** a model tester of the coordinators' copies.
- **How it showed:** 69 MB were sent for a catalog of 40 MB.
- **Cause:** The five attempts for a chunk had no delay, so refused connections used them up at once.
- **Fix:** Attempts continue for as long as the transfer has run, up to the 30 s for which the source keeps it.
- **Test:** `TestLongCopyContinuesAfterAnOutageOfItsLink`.
- **Cost:** If the source of a long copy dies, the member turns to another up to 30 s later.
