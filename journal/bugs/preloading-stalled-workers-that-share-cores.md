# Preloading stalled workers that share their cores

- **Found by:** the lead, a model, in the comparison with release 0.4.0 on an idle machine. No release had it.
- **How it showed:** on 200 workers and 32 cores, the slowest of 500 queries took 406, 466 and 500 ms instead of 140 to 150, and the p99 of the acknowledgements was 87 to 101 ms instead of 32. The queries' own p99 was unchanged.
- **Cause:** every worker starts to [preload](../preloading.md) after the same eighth query. That work yields to the queries of its own process, but not to those of the other processes on its core.
- **Fix:** a worker with `--shared-core` neither preloads nor looks up keys in the background, as it already starts no duplicates.
- **Test:** a benchmark only, since the effect is a time. With 150 queries on 200 workers and 16 cores, alternated, the slowest took 384, 417 and 225 ms before and 134, 147 and 159 after; the acknowledgements' p99 was 141, 162 and 75 ms before and 30 to 33 after.
- **Cost:** such workers fill their caches only by queries, as in 0.4.0. The p99 of those short runs, which is their second slowest query, rose from 106, 110 and 68 ms to 122, 133 and 106.
