# Fewer waits for the disk

## Problem

On 25 virtual machines, the disk was a third of the slowest task's time, although a worker read only 0.4 MB per query. A read took 0.3 to 1 ms,
and 5 to 20 ms on a busy host. In execution traces, 46% of the read time was in the searches of dictionaries: each query has new bounds,
so it reads a few pages of each segment for the first time, one after the other. [Earlier measurements](working-set.md) used a RAM disk, and counted bytes.

## Method

`BenchmarkSecondCopy` now counts *waits*: reads that are in flight together count once (`vfstest.WaitCounter`). It runs one worker with two copies of
10^8 `cdn` records in 3,400 MiB. The mix runs on the first copy, and 30% of it on the second. The count starts after 180 queries. Background work ends between two queries.

A temporary patch attributed the waits to sections. These are those of 500 queries on the first copy and 142 on the second, before the change:

| Sections | Stored MB, both copies | Waits |
|---|--:|--:|
| Dictionaries and counts of time and size | 87 | 3,090 |
| Customer codes; ranked codes of the statuses | 49 | 2,090 |
| URL codes, counts, runs, and the tables of the texts | 113 | 1,840 |
| Subsets, terms and their directories | 150 | 820 |
| Codes of time, size and the statuses | 1,158 | 460 |
| Hash index | 303 | 660 |
| URL texts and stored hashes | 2,217 | 2,880 |

## Preloading

After every 8 queries, and at most once a second, the store lists the segments that end in the newest 26 hours. If a query has read a section
of some column and kind in one of them, such sections are candidates in all of them, in all copies. The texts and the hashes of the key are left out.
`Section.Preload` verifies a section's pages, and caches them as stored, in one entry. The use of any page, decoded or not, keeps that entry cached.

| Candidates, smallest first | Are loaded |
|---|---|
| Up to 6% of the cache | Always, and each pass counts as their use |
| Up to 80% | Once, if the cache has free room. Later only after 2 misses, and one miss per 256 KiB |
| The rest, and those above 16 MiB or a 64th of the cache | Never |

The job waits for an idle core after each read, and pauses for half of its time. No query waits for it. A new segment needs no hook: the next pass finds it.

Options, on seed 1 and 1,000 queries. The cost is a model: 0.7 ms per wait, 0.05 ms per read and 1.5 ms per MB.

| Largest section, share of the cache | Waits per query, copy 1 / 2 | MB per query | Mean cost, ms | p99 |
|---|--:|--:|--:|--:|
| No preloading | 17.5 / 30.2 | 0.75 / 2.4 | 15.9 / 27.6 | 126 / 150 |
| 1 MB, 30% | 7.7 / 9.0 | 1.2 / 3.6 | 10.5 / 14.7 | 130 / 128 |
| 8 MB, 50%: with the hash index | 6.6 / 8.7 | 1.0 / 4.7 | 7.5 / 15.8 | 84 / 120 |
| **16 MB, 80%**: with the codes of time and size | 6.7 / 7.0 | 1.1 / 1.6 | 7.7 / 9.1 | 86 / 116 |
| The same, and the batches below | 2.6 / 3.9 | 0.86 / 1.5 | 4.3 / 6.6 | 62 / 94 |

- Preloading only small sections was the first guess. It displaces the second copy's codes page by page, so that copy reads more bytes than before.
- Without the first 6%, rarely used sections left the cache before their first use: 8.0 / 12.2 waits. With 12% or 20%, the first copy read 10% or 19% more bytes.
- Reading a whole section inside the query that misses it was not built. It would multiply the bytes of a cold month.

## One wait for all segments

The texts and hashes of the key do not fit the cache. What misses in one segment misses in the others too, so a `segment.PageBatch` loads those pages together:
for the bounds of a prefix, the keys that a round verifies, the first keys of a tie, and the hashes of the leaders. The second and the last start only once the round
has read from the disk, so a cached round pays nothing. A batch takes at most half of the probation queue, or its pages would evict each other.

## Result

On a virtual disk, with the files evicted from the operating system's cache every 0.5 s, alternately, on seeds 2, 3 and 4, while other work ran on the machine. All builds gave the same rankings.

| Waits per query | Before | Preloading | And batches |
|---|--:|--:|--:|
| Mix, copy 1 | 20.8, 19.5, 18.5 | 8.7, 6.8, 7.0 | 4.6, 2.8, 3.2 |
| Mix, copy 2 | 32.1, 33.9, 25.3 | 13.0, 11.7, 9.3 | 7.6, 5.6, 5.1 |
| Mix, copy 1, p99 | 163, 148, 134 | 86, 74, 78 | 81, 30, 28 |
| Top-1,000, copy 1 | 28, 31, 51 | 13, 18, 31 | 7, 5, 18 |
| Top-1,000, copy 2 | 43, 50, 68 | 22, 24, 41 | 13, 10, 23 |
| By bytes, copy 1 | 41, 51, 32 | 16, 18, 13 | 8, 5, 6 |
| By bytes, copy 2 | 71, 77, 54 | 24, 21, 20 | 15, 7, 10 |
| Elapsed ms, mix, copy 1 | 12.4, 15.4, 21.0 | 12.1, 14.3, 15.0 | 11.3, 12.6, 14.2 |
| Elapsed ms, mix, copy 2 | 17.5, 21.4, 23.9 | 17.1, 19.2, 17.6 | 14.6, 16.6, 17.6 |

A wait on this disk is shorter than on those machines. The mix reads up to 8% more bytes on the first copy, and a top-1,000 up to a third more, and the peak resident memory rose from 3,030-3,056 to 3,102-3,142 MiB.

On 25 virtual machines, in one run, the mean wait for files fell from 5 to 1 ms per query, and that of the last task from 41 to 10 ms.

## Interactions

| With | Effect | Test |
|---|---|---|
| Retry, retraction, cutoff, old snapshot, late record, changed column | None: both hold bytes of immutable files, and decide no result | `TestPreloadedSectionsReturnTheWrittenPages`, `TestCachedLookupsEqualNaiveGrouping` |
| A record in the future | The day ends at the present at the latest | `TestRecordInTheFutureDoesNotEndThePreloadedDay` |
| Damage, repair | Nothing of the section is cached, and the copy is reported as for any failed read. The scrubber still reads the disk | `TestPreloadCachesNoDamagedPage` |
| Merge, delete, restore | The entries leave the cache with their file. A pass retains one part at a time | |
| Crash, full disk | Nothing is written | |
| Memory budget | The entries are charged to the cache. One section is outside it while it is read. A round that holds a page keeps its evicted section alive | `TestPreloadedSectionsReturnTheWrittenPages` |
| One query after a start; older days | Nothing is preloaded | `TestNothingIsPreloadedForFewQueriesOrWithoutPrefetchedSegments`, `TestUsedSectionsArePreloadedInAllCopiesOfTheNewestDay` |

## What remains

- The first lookup of a key reads its stored hashes segment by segment. That is the largest remaining source, with a sixth of the waits.
- Flat rankings hash keys that have one row. Those pages compete with the preloaded codes: two copies need more than the cache has.
- A `pread` still holds the core.
- All tables share the newest day and the list of used columns. A table that lags by more than a day is not preloaded, nor is one with fewer than 4,096 keys per segment.
