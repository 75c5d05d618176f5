# Scans: the slowest queries

## Problem

The p99 of the analyst mix is set by its slowest scans: unselective filters on URLs and sizes. Top-k by sum, near-uniform keys in several
segments, and processors without AVX-512 were also several times off their rooflines.

Figures are CPU µs per task of 10^6 cache-cold records (`BenchmarkQuery/analyst`, `-live-segments 8`, and `BenchmarkUniformScan`). The old and new
binaries ran alternately, three times each; each cell has the median and the range. The machine ran other work with a load of 25 to 120 on 32
cores, so ratios below about 1.3 mean nothing. Each row is served mainly by the change beside it, but all changes were measured together.

## Results

| Query | Change | Before | After |
|---|---|---|---|
| Mode, URL prefix | The prefix is tested on the totals, not the rows | 1,272 (1,181-1,358) | 144 (141-212) |
| Top-100, URL prefix | The same | 1,601 (1,494-2,162) | 1,047 (1,011-1,355) |
| Median, URL prefix | Range tests run before set tests; the set is built with AVX-512 | 1,286 (1,265-1,719) | 1,170 (975-1,251) |
| Sum, URL prefix | Those, and a vectorized decoding of the dictionary | 2,492 (1,745-2,572) | 1,471 (1,264-1,514) |
| Sum, size filter | That decoding | 1,967 (1,780-2,726) | 1,306 (1,086-1,540) |
| Top-100, 12 hours | A merge instead of searches in small segments | 1,029 (959-1,530) | 1,043 (1,042-1,453) |
| Top-100, size filter | The same | 951 (898-1,360) | 959 (918-1,354) |
| Top-100 by sum | Cells of 8 bytes instead of 17, with the flags in the low bits | 19,964 (17,272-23,758) | 5,562 (5,133-6,127) |
| Mode of the size | Other segments are searched by value, not by hashing their dictionaries | 2,358 (2,129-2,940) | 193 (188-200) |
| One customer by object | Groups are listed in text order, with prefetching | 10,000 (7,676-11,920) | 5,747 (4,915-6,218) |
| The busiest customer by object | The same | 83,821 (60,447-86,884) | 49,985 (42,093-69,668) |
| A URL prefix by object | The same | 41,096 (34,904-44,470) | 46,155 (42,690-52,764) |
| All keys of three large segments | A branch-free merge instead of a sort | 18,489 (16,890-22,798) | 10,298 (9,249-10,550) |
| 90,000 narrow ranges | The digests pass a bitmap of the ranges, then a merge | 6,859 (6,434-7,087) | 2,569 (2,378-3,752) |
| The same, three large segments | The same | 11,162 (10,466-11,431) | 3,769 (3,101-4,554) |
| Median, size filter, no AVX-512 | AVX2 kernels | 3,796 (3,494-3,835) | 519 (502-707) |
| Top-100, URL prefix, no AVX-512 | Those, and the prefix on the totals | 6,051 (4,990-6,455) | 1,107 (1,061-1,128) |

Old top-100 by sum took 10 ms in a quieter single run, so its gain is between 2 and 3.6.

## What remains

- Top-100 with a window did not move. It takes 0.58 ms without a filter, mostly for cache misses in lookups. The rest is two
  passes over 500,000 codes, one per tier, whose roofline is 0.25 ms each. Counting both tiers in one pass was not tried.
- A URL prefix on the rows reads 3.2 MB of digests and makes one gather per row, at 0.6 ns: about 0.75 ms. Only an index from ordinals to codes, or
  ordinals stored per row, would remove that.
- The narrow ranges read 8 MB of digests. The merge of three segments is bound by the latency of its loads, about 4.5 ns a step.

## Top-k by sum over 10^8 records

Elapsed ms on 4 threads, with 14 large segments. A tail's table does not fit in the budget.

| Version | Unfiltered |
|---|---|
| One scan per window of codes, in every round | 1,204 (1,178-1,286) |
| Narrow cells; sums per group of codes prune the tail, and a set test reads the survivors | 628 and 580, single runs |
| The number of hash groups comes from those sums, so a round scans once | 238 (229-266) |

Most of the rest is decoding sizes: their dictionary is too large to decode in advance.

## Wrong guesses

- Scalar loads should beat the gather instruction on Zen 5. They took 0.88 to 0.91 ns per value with `BT` and `ADC`, and 0.78 to 0.94 in three vectorized
  passes, against 0.59 to 0.74 for `VPGATHERDD`. The gather stays.
- Decoding the dictionary after a quarter of its size in reads made sums slower (2,380 against 1,903, single runs): they paid for both methods,
  and the scalar decoding took 2 ns per value. The selection now predicts the number of reads.
- The budget went from 24 to 16 MiB, with buffers counted at their real size and four size classes per doubling. While selections counted against it, a
  size-filtered median of 10^8 records kept no histogram and took 28 ms instead of 15. They are now outside it. The most that a query on
  10^8 records allocates fell from 64 to 48 MB.

## Verifying candidates in the tail

Eight of the 14 slowest of 300 analyst queries were a top-100, a top-10 or a mode whose second round took 36 to 67 ms. A key that is hot in one region lies in the tail of the others' dictionaries, so
looking up a few hundred candidates counted the whole tail: 0.5 MB of cold counters, and a cache miss for most rows.

| Design | Outcome |
|---|---|
| A set test by gather | Not built: at 0.6 ns per row it costs about as much as the counters. |
| An index from tail codes to rows | Not built: about 2.5 more bytes per record, and a new stored format. |
| Bounds from the stored counts | Not built: they would settle a mode, but a top-k must return exact counts. |
| A Bloom filter of 3 x 1,024 bits, tested by permutes, then a small hash table (kept) | Top-100 over half a day: p50 113.6 and 109.4 ms before, 89.4 and 92.6 after, in alternated runs |

The pass takes 0.22 ms for 1.15 MB of codes, which is 5 GB/s on each of 32 busy cores. Over all filters of the mix the p50 of a top-100 went only from 81 and 84 to 79 and 78 ms, because most of them select few rows.
Without AVX-512 the whole tail is still counted. The slowest queries that remain are sums and percentiles with a size or URL filter.
