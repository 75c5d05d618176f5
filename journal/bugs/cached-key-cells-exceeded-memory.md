# The cached cells of many long keys exceeded the memory

- **Found by:** the [check of the limits](../limits-check.md).
- **How it showed:** A grouping by a URL of 4,000 bytes and hundreds of further keys had 717 MiB unreserved with `--memory 256MiB`.
- **Cause:** The reader of each key cached 1,024 results of the reader of the earlier keys, whatever their length.
- **Fix:** It keeps only the last result that has over 512 bytes.
- **Test:** `TestKeyReaderCachesOneLongResult`.
- **Cost:** A copy of a short result when it enters the cache.
