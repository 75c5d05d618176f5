# Filtered rankings on one core

## Problem

On a worker with 10^8 records of `cdn` and one thread, the slowest skewed rankings of the production mix took 0.2 to 1 s and read up to 865 MB. The goal is 50 ms.
A segment's directory ends at a fixed rank. A status keeps a few rows of every key, and a pattern may keep only light keys, so both left weights below that end, and all selected rows were counted.

## Method

A search among 1,000 workers asks for deeper lists and more foreign keys than one among 2. So a scratch program ran `topk.Search` for 980 tasks, whose reports were those of one real shard with its regional
keys renamed for 20 regions. It then timed the recorded requests on that shard, in one process. Identical copies overstate the k-th total of a sparse selection, and the program did not check answers.
Those were checked by `shardstat bench` on clusters of 2 and 4 workers, and by the property tests.

Other jobs kept the machine's load average at 30 to 85 on 32 cores. Repeats differ by up to 2 times.

## Design

- **Subsets** are directories by count and by sum for the frequent values of small columns. They also list every key with many rows, because paths that customers share have thousands of runs.
- **Levels** give each key's weight within a factor of 2, below the end of the directories. Masked by the term index, they lead to the heaviest keys of a pattern.
- A scan in key order groups neighbouring rows, and drops a light key by its length and its largest code in the measure.
- **Stride counts** let a segment in time order count its frequent keys in a window from the two ends.

## Results

800 rankings of the mix without the flat ones, warm, in ms. Three seeds, alternated. "After" includes the term index, the stored hashes and the changes to the rounds from the same day.

| | p50 | p90 | p98 | Slowest |
|---|---|---|---|---|
| Before | 6.6, 8.2, 9.7 | 36, 45, 51 | 119, 112, 176 | 952, 573, 754 |
| After | 5.6, 7.0, 6.9 | 22, 23, 22 | 51, 55, 48 | 125, 127, 112 |

A window of 20 hours. The times are the best of three, and the bytes are those of the same requests on an empty cache.

| Ranking | Filter | Before, ms | After | Before, MB | After | Uses |
|---|---|--:|--:|--:|--:|---|
| Top-100 by bytes | `%/js/%` | 1,090 | 100 | 790 | 391 | Levels, term index |
| Top-1,000 | `%/video/%` | 731 | 84 | 607 | 290 | Levels, term index |
| Top-1,000 | status 503 | 330 | 57 | 865 | 70 | Subset |
| Top-100 by bytes | status 206 | 232 | 23 | 422 | 87 | Subset |
| Top-1,000 | `MISS` | 206 | 43 | 346 | 167 | Subset |
| Top-100 by bytes | `MISS` | 139 | 25 | 332 | 109 | Subset |
| Top-100 | status 404 | 125 | 12 | 100 | 60 | Subset |
| Top-1,000 | at least 300,000 bytes | 274 | 171 | 634 | 573 | Levels |
| Top-100 by bytes | at least 10,000 bytes | 132 | 92 | 264 | 276 | |
| Top-1,000 | none | 45 | 46 | 115 | 146 | |

| Change by itself | Query | Before | After |
|---|---|--:|--:|
| Grouping rows in key order | `wide`, top-100 by bytes with `MISS`, one task, 4 threads | 342 ms | 182 to 216 ms |
| Adding the subsets of several values | Top-1,000 with `cache_status <> 'HIT'` | 232 ms | 101 ms |
| Stride counts | `zipf`, mode of 12 hours, one thread | 3 ms, 11 MB | 1 ms, 6 MB |
| First keys from their runs | Top-100 by bytes with status 304, cold | 299 MB | 9 MB |
| Finding a prefix through the hot keys | Serial reads of texts in the first 120 rankings | 2,245 | 578 |

On a running cluster with 4 threads, `zipf`'s windowed mode takes 7.5, 5.6 and 5.3 ms, alternated with 7.8, 5.2 and 4.9 for release 0.1.0. With a customer it takes 5.5 to 6.8 ms, and that release 2.6 to 4.8.

Subsets and levels take about 0.9 bytes per record of `cdn`, and subsets 0.1 of `wide`. Subsets were 5% of the profile of a build of 4 x 10^6 rows, before a shortcut for keys with one row.
Together with the stored hashes, `cdn` reached 22.2 bytes. Larger groups in the hash index and shorter directories brought it to 21.9, and made the affected rankings about a fifth slower in one run.

## Misses

| Class | Cause | Roofline |
|---|---|---|
| A lower bound on the size: 40 to 90 ms for a long window, and 100 to 230 ms for a top-1,000 | The runs of shared paths lie in nearly every page, so the filter reads the whole column. That is 20 to 45% of the profile. The rest is cache misses for each visited key, in runs, counts and numbers. | 237 MB at the 7 GB/s that the shared machine gave one core: 34 ms |
| Top-1,000, or by bytes, with an indexed pattern: 60 to 110 ms | Each of 25 segments visits thousands of keys outside its directory, at 150 to 300 ns each. | |
| Top-1,000 of a customer with about 1% of the rows: 70 to 110 ms | The k-th key has about one row per segment, so all keys are hashed and merged. | |
| By bytes with a pattern that the term index lacks, such as `%.js`: 1.2 to 2.5 s | A fifth of all keys are heavy enough to need a test of their text. This is not in the mix, and did not improve. | |

The rankings of the mix touch 1.8 GB of pages in all, which fits the cache of a worker with 3 GiB. The first touches are large, up to 220 MB in one query, and are mostly over after 80 rankings.

## Tried and removed

| Design | Result |
|---|---|
| Prefetching the blocks that follow a gap in a filter's masks | No change for filters on the size: a mean of 42 ms against 41 |
| Stopping the directory at a quarter of the k-th weight instead of an eighth | 15% less for those filters, but too close to a further round for sums, whose local and global weights differ by 2 times |
| Gathering the runs of all keys one array at a time | No gain in the profile |
| A threshold of 95% of the bound for a single task | `wide` with `MISS`: 196 ms against 216, and one more round |

## Wrong guesses

- That `cdn` has at most half as many keys as rows. Among 1,000 shards a segment has 54%, so the first limit left the indexes out.
- That the measures and the filtered columns could be encoded at the same time. The latter need the former's codes, and merges on several threads failed until they got a phase of their own.
- That a poor residual is cheap if it still proves the answer. At half of the k-th count it left 9,000 candidates, whose lookups cost as much as one more level, and a round.
