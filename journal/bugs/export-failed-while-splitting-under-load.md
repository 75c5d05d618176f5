# An export failed at once if a query that divides it lacked memory

- **Found by:** a model developer, as an occasional failure of `TestIdleExportsLeaveMemoryForQueries` under load.
- **How it showed:** An export beside others that still held their pages got `overloaded` after less than 2 s, in 1 of 32 runs on four overloaded cores.
- **Cause:** Only pages were retried until the statement's timeout. The counts, percentiles and boundary records that divide a part had the three quick tries of an ordinary query. A part can be divided at any time, so an export could also fail after its first rows. The first guess was a recent change of the export's reservation, which adds bytes only for numerics.
- **Fix:** Those queries have the retries of a page: the export releases its prefetched pages, and tries again until the timeout.
- **Test:** `TestEveryQueryOfAnExportIsRetriedUntilTheOverloadTimeout` starts an overload at each query of an export in turn.
- **Cost:** Under a lasting overload, such an export gets its 429 after the timeout instead of at once.
