# A bit flip in the import marker stopped the worker

- **Found by:** A model tester of the operator's tools.
- **How it showed:** A digit of `extents/import` increased, and the worker exited at each start. The message advised a purge of all tables before the harmless remedy.
- **Cause:** The [fence against earlier catalogs](rolled-back-catalog-read-restored-copies.md) took any number in a marker for a restore that the catalog had lost.
- **Fix:** Both kinds of marker have a CRC-32, and only a number with a valid one raises the import ID. A marker that names the catalog's restore is accepted without it, and rewritten. The message names the purge last.
- **Tests:** `TestBitFlipInAMarkerNeverRaisesTheImportID`, `TestMatchingImportMarkerWithoutAValidChecksumIsAcceptedAndRewritten`.
- **Cost:** 9 bytes per marker. No release has written markers, so no format version changes. Like a missing marker, a corrupt one fences no catalog.
