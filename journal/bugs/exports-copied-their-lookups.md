# Each export received its lookups again, and held them outside the budget

- **Found by:** a model tester.
- **How it showed:** 32 slow exports of a join with a lookup of 17 MB took a worker to twice its `--memory`. Over a link of 10 Mbit/s, each export of ten rows took 6 s.
- **Cause:** The reply to an export's binding had the contents of all lookups, which nothing shared or reserved.
- **Fix:** The worker caches them by digest, names the cached ones in its request, and reserves them with the export's output.
- **Test:** `TestWorkerReceivesALookupOnce`, `TestExportReservesItsLookups`.
- **Cost:** Up to a thirty-second of `--memory` for unused lookups. Each export counts its lookups in full, so fewer are admitted at once.
