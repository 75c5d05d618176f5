# Hundreds of aggregates per group exceeded the memory

- **Found by:** the [check of the limits](../limits-check.md).
- **How it showed:** With `--memory 256MiB`, 1,024 percentiles in a keyed exchange had 309 MiB unreserved, 71 sums of 90,000 groups 122 MiB, and 1,024 sums of computed columns 169 MiB.
- **Cause:** A verifier reserved the cells of its groups, but not those that it folds from them. The arrays of the accumulators can have 12 elements per selected row, and a chunk reserved one. Each sum kept its decoded dictionary alive after the page cache had evicted it.
- **Fix:** A fold reserves its results, and so checks its context. Arrays that are longer than the selection have at most 2^20 elements together; beyond that a hash table numbers the groups. The sums of one segment keep dictionaries of at most a quarter of what a query may reserve, or 16 MiB, and the others read single numbers.
- **Test:** `TestResultsOfAFoldAreReserved`, `TestManyArraysAreNoLongerThanTheSelection`, `TestReaderWithoutRoomForItsDictionaryReadsTheSameNumbers`.
- **Cost:** None for up to 8 aggregates whose dictionaries fit. The cost beyond that was not measured.
