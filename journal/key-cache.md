# The verification of a ranking on two copies

## Problem

On [1,000 workers](where-the-time-goes.md), the verification of one top-1,000 took 20 ms of CPU time on the mean worker and 385 ms on a partner that read its second copy.
The goal is at most 1.3 times the first copy's CPU time, and at most 5 MB read, after the production mix has run on the first copy.

## Method

A scratch program opened two `cdn` days of 10^8 records, in 25 segments each, with one page cache of 2,500 MB, on one core and a RAM disk. It ran the first round and the verification of each ranking of the mix, without the flat ones.
Four shards would understate the absent keys. So the candidates were the keys with the largest *expected* totals among all 20 regions, from the generator's distributions, with the bursts of the window:
1.25 k + 3 for a count and 2 k + 10 for a sum. A third of them are absent from a worker. One query in 31 also ran on the second copy, and after the first 500 so did each top-1,000 and ranking by bytes.

The design was tuned on one seed, and the tables of coverage and results use another. All builds gave the same checksum of keys and totals. Other jobs kept the load average of the 32 cores near 40.

## What a verification read

MB on an empty cache, after the query's own first round:

| Top-1,000 | Hash index | Stored hashes | Texts | Hot keys and directories | All | CPU ms |
|---|--:|--:|--:|--:|--:|--:|
| 19 hours, no filter | 33 | 12 | 0 | 16 | 62 | 157 |
| 9 hours, no filter | 15 | 99 | 0 | 11 | 126 | 199 |
| 9 hours, at least 2.6 MB | 17 | 11 | 9 | 7 | 49 | 91 |
| 3 hours of a rare customer | 0 | 0 | 0.1 | 0.5 | 0.7 | 4 |

- Each absent key reads a page of the index in each segment, and one time in 16 a page of hashes as well.
- The late rows of a later segment have keys in all of its pages of hashes. That is the second row; a cached copy of those hashes now serves them.
- Over half of the cold CPU time decoded *all* hot texts of each segment, to compare 4% of them.

Over 2,000 queries the verifications added 310 MB to the 1,650 MB that the first rounds kept cached.

## Design

**One table per worker** numbers up to 65,536 hashes, and holds one text for each. It is an entry of the page cache, of 12 MiB, and replaces by the CLOCK algorithm.
**Each column of each segment** has 8 bytes per entry, in blocks that the page cache evicts like pages. They state up to three facts:

1. The value with this code has the hash.
2. That value has been compared with the entry's text, and equals it.
3. No other value has the hash. Without the first fact, the key is absent.

A verification takes the codes from there, and adds up the keys with the second fact without reading a text. Everything else goes the old way, and leaves its facts behind.
Totals are not stored: they depend on the filter, and the first round or the stored counts already have most.

**The store looks up new keys in the background**, in the other hours and on the other copies of the same period. It does so after a lookup that had to search, if its segments with many matching rows
are an eighth of the task, and it found at least one key per hash on average. That leaves out bursts, most customers and flat keys. The work has at most a fifth of the cores' time, 8 waiting requests and 128 segments per request.

**A verification without a first round**, as a [duplicate task](duplicate-tasks.md) often is, now selects the rows of one customer and reads their hashes. It used to search the index for each candidate.

### When a cached result keeps the answer

| Condition | Just outside it | Test |
|---|---|---|
| Keys are added only if their texts were compared. | Two texts with one hash, in one segment and in two; two such integers; a text and an integer column in one table | `TestCachedLookupsEqualNaiveGrouping` |
| A result is complete only after a search that skipped no value and found at most one. | A shared hash is searched each time. A lookup from the rows, or one that skips groups, stores only the first two facts. | `TestSharedHashIsAlwaysSearched`, and the first |
| A result belongs to one entry. It has the generation in which the entry was added, which is unique in the process. | The entry is replaced by one with the same index and hash but another text, while an older lookup still runs. | `TestReplacedEntryInheritsNoResult` |
| A lookup decides once per hash whether it has a text. | A text of over 4 KiB, or over 6 MiB of texts: all keys of the hash go the old way. | `TestKeyTableStaysWithinItsMemory`, and the first |
| Each range is one whole hash. | Prefixes and short hashes get no lookup, and neither do over 16,384 hashes at once. | The other tests of `topkscan` |

## Coverage

The share of (candidate, segment) pairs that needed no search, and of the found keys that needed no text, over 2,000 new queries on the first copy. The second copy is within 3 points of each figure.
Lookups from the rows count as needing no search. The table had 36,000 entries after 2,500 queries.

| Filter | Top-1,000: queries | No search | No text | By bytes: queries | No search | No text |
|---|--:|--:|--:|--:|--:|--:|
| None or a status, 3 hours or more | 40 | 100% | 100% | 73 | 99.6% | 99.9% |
| The same, shorter | 20 | 98% | 95% | 39 | 96% | 96% |
| A minimum size | 14 | 95% | 93% | 19 | 98% | 99% |
| A directory | 5 | 78% | 69% | 7 | 97% | 98% |
| A customer or a prefix | 38 | 100% | 25% | 63 | 87% | 28% |
| All | 117 | 98% | 91% | 201 | 95% | 90% |

A customer's texts are neighbors in the dictionary, so their low coverage costs little. Building the table took less time than a model of it would have, so the coverage was measured afterwards.

## Results

The verification alone, in three runs each. The last three rows have all other changes of that day, and ran in rotating order; the first ran after them.

| Top-1,000 | First copy: mean ms | p90 | MB | Second copy: mean ms | p90 | MB |
|---|---|---|--:|---|---|--:|
| Before | 9.0, 8.9, 8.5 | 18 to 21 | 2.3 | 11.5, 11.3, 11.3 | 24 to 25 | 3.5 |
| Without the table | 9.9, 8.6, 9.3 | 17 | 2.6 | 12.1, 11.4, 12.3 | 23 to 29 | 3.8 |
| With it | 7.0, 6.1, 5.8 | 8 to 10 | 2.2 | 8.8, 9.1, 9.1 | 18 to 21 | 3.5 |
| And the background lookups | 5.7, 6.1, 6.3 | 8 to 10 | 2.0 | **7.0, 7.0, 7.1** | 10 to 11 | **2.2** |

| By bytes | First copy: mean ms | p90 | MB | Second copy: mean ms | p90 | MB |
|---|---|---|--:|---|---|--:|
| Before | 3.7, 3.5, 3.8 | 8 to 9 | 0.8 | 5.3, 4.8, 4.9 | 10 to 14 | 2.1 |
| Without the table | 3.6, 3.9, 3.6 | 8 | 0.5 | 4.8, 4.5, 4.4 | 10 | 1.4 |
| With it | 2.6, 3.0, 2.7 | 5 | 0.5 | 3.5, 3.9, 3.5 | 6 to 7 | 1.3 |
| And the background lookups | 2.5, 2.6, 2.7 | 5 | 0.4 | **3.2, 3.4, 3.4** | 6 | **1.0** |

The means meet the goal or are at its edge: 1.13 to 1.23 times for a top-1,000, and 1.26 to 1.31 by bytes. But they were only 1.3 to 1.4 times before, because the measured rankings themselves warm the second copy.
**The slowest verification did not improve:** 110 to 130 ms and 120 MB, on both copies alike.

| Change by itself | Before | After |
|---|---|---|
| A warm top-1,000 of 17 to 23 hours whose keys are known | 9 to 13 ms | 4 to 5 ms |
| Not decoding all hot texts; the mean of 26 and 28 top-1,000 queries on an empty cache | 77 ms | 48 ms |
| A rare customer's top-1,000 without a first round, on an empty cache | 27 MB, 37 ms | 2 MB, 8 ms |

The roofline of the first row is about 0.6 ms: 31,000 results and 21,000 totals, at 10 ns each. No function has a fifth of the rest, which sorts the codes, merges them with the first round's list and tests the rows of the cut segments.

`BenchmarkSecondCopy -second-share 0.2` has the real store, all classes of the mix and both rounds. Each pair is one worker and one new seed, with equal answers:

| Top-1,000, means | Without the table | With it and the background lookups |
|---|---|---|
| First copy, ms after the first round | 26, 18, 18 | 17, 12, 12 |
| Second copy, ms after the first round | 32, 29, 27 | 17, 16, 12 |
| Second copy, MB of all rounds | 18.6, 12.9, 13.3 | 9.4, 6.3, 5.9 |

**Costs.** The background lookups took 0.7 ms and 0.3 MB per query of the mix with the expected leaders. In the benchmark they took 2.3 to 3 ms, because it invents new absent keys for each minimum size.
`Policy.MaxPrefetchedSegments` of 0 turns them off. On 16 workers with 10^6 `analyst` records, the median CPU time of a mode, a top-100 and the analyst mix changed by -6 to +14% in three alternated pairs, and by 3 to 4% on average.
On 3 workers with 1.8 x 10^7 records each, during ingest, `shardstat bench` found all 403 answers of the mix correct.

## What stands in the way

1. **Keys that the worker has never been asked for.** The first top-1,000 of `%/css/%` read 61 MB of texts, 42 of the index and 22 of hashes. Of 117 top-1,000 queries, three read over 20 MB.
   Each absent key needs one page per segment, and each light one three. It happens once per worker and filter, and again after a restart.
2. **The columns of a filter on the second copy.** What a ranking by bytes still reads there is mostly sizes and statuses of the candidates' rows.
3. **Tables of the same shape share the background lookups.** The store knows a segment's key column and times, but not its table, so it also looks up one table's keys in the others.

## Options that were not kept

| Option | Outcome |
|---|---|
| A table per open day, with totals by hour | Not built. Filters need other totals, and a merge would change its columns. Facts per segment need no invalidation. |
| Reading a group's texts instead of an uncached page of hashes | Built and removed: 61.9 MB instead of 61.7. A page of texts has 12 KB against 20, and needs its symbol table. |
| Three times as many hot keys | Rejected by calculation. It halves the worst case above, which is one query in 2,000, but doubles the cold reads of the others' texts, and adds 2% to the disk. |
| A Bloom filter of each segment's hashes | Rejected by calculation. It has 55 MB per copy instead of the index's 151, but 420 absent keys touch 30 MB of it, as they do of the index. |
| Replacing the whole table when it is full | Not built. All leading keys would become cold at once. |

## Wrong guesses

- That verifications pull the whole dictionary into the cache. They touched 145 of its 830 MB. The first rounds are five sixths of the working set, and evict the verifications' pages.
- That decoding the hot texts once is cheap. It was the largest part of a cold verification.
- That a verification follows a first round on the same worker.

## Interactions

A result is a fact about one immutable dictionary, and lives only in memory.

| Meets | What happens |
|---|---|
| A retry, a late request, a duplicate task | A round remains a pure function. Results are stored per segment, so a canceled task leaves valid ones. |
| A retraction, an old snapshot, the cutoff, a late record | These are conditions on rows, which each query applies to the codes. The property test mixes windows, late rows and sets of segments. |
| A merge, a repair, a restore, a slim segment | A new file has no results. The next long ranking searches it, and asks for the background lookups again. |
| A changed or computed column | Results belong to one column of one file. |
| A delete during the background lookups | They retain one segment at a time, and skip those that are gone (`TestWaitingPrefetchesAreBoundedAndSkipADeletedCopy`). |
| A corrupt page | The background read reports the damage as a query's does, and stores nothing for that search. |
| A crash, a restart, a full disk | Nothing is written. The table starts empty. |
| The memory budget | The table and the blocks are entries of the page cache, which the property test shrinks at random. A cache under 96 MiB gets no table. |
| Many small segments | A dictionary of under 4,096 values has no results. Its texts are compared with the table's in each query. |
