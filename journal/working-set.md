# Fitting two copies of a day into the page cache

## Problem

On 1,000 workers, the slowest queries [waited for a second copy](where-the-time-goes.md) that needed 5 to 19 times the CPU time of the first.
The goal: after the production mix, a top-1,000 and a ranking by bytes cost the second copy at most 1.3 times the CPU time, and read at most 5 MB, within 3,400 MiB.
[The key cache](key-cache.md) covers the verification. This entry covers the first round, the other classes, the cache and the budget.

## Method

`bench/targets.sh R1` runs one worker's store on one core, with two copies of 10^8 `cdn` records on a RAM disk. The mix runs on the first copy, and a *share* of it on the second:
0.03 stands for the warm-ups, 0.2 for [duplicate tasks](duplicate-tasks.md). After 700 queries, 50 new rankings of each class run on both. Verifications get 70% more candidates, which are absent.
A single task runs each search, so its later rounds may differ from those of a cluster. The load average of the 32 cores was 30 to 70: bytes repeat, but times differ by up to 30%.

## The working set

One copy, with an unlimited cache, after 2,500 queries. The cache held 2,507 MB for both.

| Section, MB | Stored | Cached | Touched per top-1,000 | Per ranking by bytes | Per query of the mix | Since |
|---|--:|--:|--:|--:|--:|---|
| Time codes | 274 | 297 | 12 | 11 | 11 | |
| Size codes | 236 | 250 | 7.6 | 11.5 | 5.6 | |
| Stored hashes of the URLs | 269 | 285 | 43 | 7.3 | 6.2 | 1.4 per query, and a copy of about 30 |
| Hash index | 151 | 161 | 16.5 | 1.8 | 1.4 | Key cache |
| Texts, and the decoded hot ones | 842 | 136 that were reused | 17 | 3.5 | 2.6 | Key cache |
| URL codes and counts, decoded | 30 | 184 | 4.4 | 2.2 | 0.9 | |
| Histograms | 13 | 79 | 4.3 | 3.3 | 1.9 | About 32 |
| Levels, subsets, statuses, runs | 187 | 190 | 2.6 | 2.1 | 1 | |
| All, with the rest | 2,141 | 1,675 that were reused | 113 | 52 | 37 | |

A missed MB costs 1 to 2 ms of CPU time. Of that, decoding is a third, the read a fifth, and allocating and copying a sixth; no function has more.

## Changes

The first column is the mix's reads in MB per query with a share of 1, each row on top of the last. Seed 1 was used for tuning.

| Change | MB | Other gain by itself | Cost |
|---|--:|---|---|
| None | 3.9 | | |
| **A copy of the hashes** of late, hot and repeated keys. The 40,000 late rows of a segment lie in all 530 pages of its hashes. | 3.2 | | It is built once lookups have visited twice as many pages, so one query can read 85 MB for 22 segments. |
| Histograms stay encoded, with a checkpoint per 16 entries | 2.8 | | |
| The key cache | 2.2 | | |
| **Probation gets 64 MiB, not a tenth,** and an entry has up to 15 reuses instead of 3 | 1.9 | Before the other changes: 3.0 and 3.6 alone, and 2.7 together | A working set that is no longer used leaves more slowly. |
| **The budget's margin** for the executable and the kernel is 226 MiB instead of 408 | | Share 0.3: 1.14 to 0.77 MB on the first copy, 3.3 to 2.4 on the second | The peak resident memory rises from 2,850 to 3,040 MiB. Four real workers reached 3,150 during ingest, with every task duplicated. |
| **Light histograms.** For each halving of the keys by size, a segment lists as many of those with the most rows above that size as it has frequent values. | | Top-1,000 with a size filter: first round 58 to 34 ms, p90 of the query 176 to 95 | 0.06 bytes per record; 1.8% of a merge |
| Decoded runs of terms are cached; counts are read in batches | | Rankings with a pattern: 2 to 6 ms of 38 to 43 | 270 KB per term and segment |
| **Term directories:** the heaviest keys of up to 8 terms, by count and by sum | | With `%/css/%` and the like: by bytes 35 to 17 ms, top-1,000 47 to 30 | 0.14 bytes per record; 1.4% of a merge |
| **A standby task counts** in the cache for all queries since the last one, up to 8 | | Share 0.2: the second copy's 3.4 MB per query fall to 2.2 | The first copy's 0.7 rise to 1.0. A round with a duplicate waits for both. |

## Results

Means of CPU time in ms, and MB read, for seeds 11, 12 and 13. The old code is `efe02a9e`; the new one has the key cache too, and rebuilt segments. All rankings had equal answers.
Old and new ran side by side before the last change, which was then measured alone.

| Share | Class | Code | First copy, ms | Second copy, ms | First, MB | Second, MB |
|---|---|---|---|---|---|---|
| 0.2 | Top-1,000 | Old | 41, 35, 41 | 71, 53, 66 | 7.0, 4.3, 7.4 | 24, 20, 21 |
| | | New | 31, 24, 28 | 34, 33, 37 | 3.1, 2.0, 3.3 | **6.3, 4.0, 7.6** |
| | By bytes | Old | 25, 14, 17 | 46, 21, 24 | 3.8, 1.8, 1.6 | 17, 6.7, 9.2 |
| | | New | 16, 11, 13 | 22, 17, 18 | 1.6, 1.2, 1.2 | **3.4, 2.2, 3.4** |
| 0.03 | Top-1,000 | Old | 38, 26, 31 | 71, 53, 66 | 3.1, 1.9, 3.2 | 27, 26, 24 |
| | | New | 25, 19, 24 | 36, 32, 37 | 1.5, 1.2, 1.3 | 10, 7.7, 12 |
| | By bytes | Old | 21, 11, 14 | 53, 30, 33 | 2.2, 0.6, 0.7 | 20, 9.5, 11 |
| | | New | 12, 8, 10 | 28, 22, 22 | 0.7, 0.4, 0.4 | 10, 7.1, 6.3 |
| 1, seed 11 | Top-1,000; by bytes | Old | 61; 39 | 56; 38 | 19; 9.6 | 17; 9.4 |
| | | New | 31; 18 | 29; 18 | 4.8; 2.6 | 4.5; 2.0 |

**The goal is met only with a share of 1, and only in the mean.** With 0.2, a top-1,000 costs 1.1 to 1.35 times as much and a ranking by bytes 1.4 to 1.5; with warm-ups alone, 1.5 to 1.7 and 2.2 to 2.9.
The slowest single rankings still read 20 to 70 MB. On segments without the two new sections, a ranking by bytes took the second copy 36 ms instead of 26 (seed 11, share 0.2).
On 2 workers with 6 x 10^6 records each, during ingest, `shardstat bench` found all 806 answers of the mix and of its top-1,000 class correct.

A working set that does not fit is no worse off. The month mix on 2 workers with 1.2 x 10^7 records and 256 MiB each read 0 to 4% less than without the copy of hashes, the 15 reuses and the weights.
Its p50 was 8.4, 7.9 and 7.0 ms against 8.6, 7.1 and 6.8, and its p99 290, 218 and 138 against 309, 252 and 156 (alternated; answers not checked).

With [preloading](preloading.md), at `2cadb307` and on the new seed 8400 for both records and queries, one run each:

| Share | Top-1,000: first copy; second, ms | MB | By bytes: first copy; second, ms | MB |
|---|---|---|---|---|
| 0.03 | 35; 52 | 3.9; 9.3 | 14; 39 | 0.4; 6.9 |
| 0.2 | 36; 49 | 6.2; 9.8 | 16; 26 | 0.8; 1.7 |
| 1 | 46; 48 | 7.2; 9.4 | 20; 23 | 1.1; 1.1 |

On this seed a top-1,000 misses the 5 MB with every share, and the slowest reads 139 MB.

## What stands in the way

1. **Capacity.** Times and sizes take 1,100 MB for both copies, and each query needs about 17 MB of them that depend on its window. The hashes, their index and the URL codes are another 1,260 MB,
   of which one query in 200 uses a given page. After 4,000 queries the second copy read 2.5 MB per query, against 3.1 after 700, so loading it in advance would gain little.
2. **A warm first round of an unfiltered top-1,000 still takes 13 ms**: 2.7 to test the times of the cut segments, whose 14 MB need 1.5 at 9.4 GB/s; 2.3 to hash and merge the lists; 2 for the runs of shared paths;
   1.6 for three histograms of the same weights; 1.5 for scans of short windows; 1.2 to subtract late rows. None was changed.
3. **A busy customer's top-1,000** takes 50 to 170 ms for a long window, over half of it in the verification of new keys.
4. **The collector** takes 8% of the CPU time. A cycle follows each 270 MB of allocations and marks for 35 ms, half of it to find the span of each cached page, so about one task in 40 shares its core with one.
   Pages outside the heap would end that, and the 7% that size classes waste, but they need pins, and a missed pin is a wrong answer.
5. **Reads one at a time.** A query of the mix waited for 18 reads or batches, a top-1,000 for 47, mostly in the searches of dictionaries. A RAM disk hides that; [preloading](preloading.md) has since removed most of them.

## Not built

| Design | Why |
|---|---|
| The top 6 bits of each time code, with a page of the low bits per bucket | A query would touch 3 MB instead of 11, but the times would be stored twice: 13% more disk. |
| Bounds by minutes in place of the times | The verification needs exact counts of the same keys, whose runs lie in every page. |
| Term directories that are derived in the cache | Each term occurs in one query in 500, so most would pay for the build. |
| Dropping a page's bytes once it is decoded | They are never reused, and leave through probation. |

## Wrong guesses

- **That no policy helps**, from [earlier trials](slow-machine-and-lost-zone.md#the-partners-cache). Those changed one constant at a time, in a cache that was far too small.
- That the cut segments make the slow rankings. They are 5 ms of each. The slowest had a size filter or a pattern, and scanned or searched every segment.
- That only the key column asks for stored hashes. That [gave wrong rankings](bugs/hash-copy-of-another-column.md) before it was released.

## Conditions and interactions

| Structure | It keeps the answer because | Tested just outside that by |
|---|---|---|
| The copy of hashes | It has the bytes of verified pages of one immutable column. Any other code reads its page. | `TestStoredHashesAreEqualWithAndWithoutTheCopy` |
| Light histograms | No unlisted key has more rows from a stored size on than that size's bound, which applies only to minimums of at least that size. | `TestHistogramsEqualNaiveWeights`, at and beside every size |
| Term directories | The residual bounds only keys with the term, so a pattern must require that term and must not be negated. The index must cover every code. | `TestTermDirectoriesEqualNaiveGrouping` |

| Meets | What happens |
|---|---|
| A retry, a duplicate, a canceled task | A round remains a pure function of its records. A build of the copy does not depend on the query that starts it. |
| A retraction, the cutoff, an old snapshot, a late record | These are conditions on rows, so a directory is exact only after the rejected rows are subtracted. The tests of both sections have late rows and cut windows; `TestLongRankingWithALargeMinimumSizeTestsNoRow` also lacks a batch. |
| A changed column | The sections are tagged with the IDs of the key and the measure. A computed column has none. |
| Negative or NULL sizes | Negative ones leave the histograms out, and make a term's sums bounds. Both are tested. |
| A repair, a restore, a crash, a full disk | The sections are part of the segment's file. Earlier and slim segments lack them, and use levels or a scan. |
| The memory budget | The copy and the decoded forms are entries of the page cache. The first test above also runs with a capacity of 0. |
