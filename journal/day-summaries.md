# Day summaries

## Problem

A query over 30 days should take at most 1 s and read at most 1% of the stored bytes, with nothing cached. All runs below shared a 32-core
machine with other jobs, at load averages of 20 to 170, so times vary by a factor of 2 to 3 between runs. Bytes do not vary.

In this section and the next, the data is `cdn` with 3 x 10^8 records over 30 days: 90 segments and 5.6 GB per copy. A worker has one thread and 512 MiB, and
is restarted, with its files evicted, before each query. "One customer" has 1% of the records.

| Query | Segments alone, ms | MB | With summaries, ms | MB | Share of a copy | Median of 3 in `bench --cold`, under more load |
|---|--:|--:|--:|--:|--:|--:|
| Mode | 888 | 65 | 60 | 3.6 | 0.064% | 90 |
| Top-100 by count | 2,235 | 163 | 68 | 3.6 | 0.064% | 164 |
| Top-100 by bytes | 3,697 | 292 | 63 | 4.0 | 0.071% | 205 |
| p95 | 727 | 37 | 86 | 2.4 | 0.043% | 216 |
| Invoice | 858 | 53 | 114 | 2.3 | 0.041% | 153 |
| Mode, one customer | 512 | 44 | 43 | 1.5 | 0.027% | 134 |
| Top-100 by count, one customer | 1,333 | 100 | 49 | 1.5 | 0.027% | 153 |
| Top-100 by bytes, one customer | 4,473 | 253 | 1,004 | 74 | 1.3% | 2,600 |
| p95, one customer | 979 | 26 | 59 | 2.2 | 0.039% | 137 |

The first two times are single runs. `bench` checked every answer of the last column. Segments alone cost 0.3 to 3 MB and 6 to 50 ms per segment, and production has 700.
In a top-100 of all records, verification took about 90% of that time. So a summary that only bounds the first round gains little: it must also verify.

Warm, with 4 GiB, no query became slower. Medians of 7 in ms, without and with summaries:

| | Mode | Top-100 | By bytes | p95 | Invoice |
|---|--:|--:|--:|--:|--:|
| One day | 20, 4 | 29, 6 | 44, 7 | 15, 7 | 62, 26 |
| 30 days | 26, 7 | 69, 10 | 112, 14 | 38, 10 | 237, 52 |

## Decisions

**Lists hold whole hash buckets.** A search verifies a hash prefix, and needs every key with that prefix. A plain list of heavy keys can never rule out
a light key in the same bucket. Verifying by full keys would have cost a round, and sent the keys to every worker. Listing the colliding keys
instead made a list of 4,096 keys 4 to 7% longer, and left the protocol as it is.

**One list per extent, with a total per period.** Every day's extent has records of the day before, 0.2% in `cdn`. Separate lists for those would have had
to be complete to verify anything, so we did not build them.

**Complete histograms instead of 1,024 points.** Points only choose the first bracket, and later rounds would still open every segment. The histogram's
page index serves as the points. Sampling it four times finer than asked narrows the bracket: the second round fell from 121 to 50 ms.

**Lists are long or short.** At first a customer had one key per 384 records. That gave the customer above under 300 keys, whose residual was too large for a top-100:
821 ms and 69 MB, from segments. With 1,024 keys it takes 49 ms and 1.5 MB. Smaller customers get 64 keys, for a mode, or none.

**Large customers get histograms too.** From segments, their p95 spent 55% of its CPU time on reading and decoding pages of the number dictionaries.

**A sketch, then an exact pass.** Exact totals of all keys do not fit the memory. A Misra-Gries sketch per list chooses the buckets and gives the residual.
The first sketch of all records was cut so often that its residual was 397, and a top-1,000 fell back to segments. At four times the size it takes 83 ms.

**The build has a cache of its own.** Reading through the queries' cache left idle workers with 10^6 records at 42 to 58 MB; now they have 16 MB.

**Nothing is kept between rounds.** Each round reads its summaries from the page cache again, so a failed read only means that this round runs on segments.

## Size

| Extent | Bytes per record | Totals | Key lists | Histograms |
|---|--:|--:|--:|--:|
| `cdn`, 10^8 records, before bucket sets | 0.36 | 0.12 | 0.10 | 0.14 |
| `cdn`, 4.2 x 10^6 | 0.96 | | | |
| `analyst`, 10^6 | 0.66 | | | |
| `zipf`, 10^6 | 0.56 | | | |

The plan was 0.1. That is the size of the totals alone; the rest buys exact verification and exact ranks. Bucket sets add an estimated 0.02 at 10^8 records.

[summary-build.md](summary-build.md) has the time of a build, and [history-queries.md](history-queries.md) the later work on customers, cut days and the open extent.

## Beside other engines, first version

`bench/peers.sh history -records 45000000 -repeats 1 -worker-memory 256MiB`: one core, one cold run each, every answer checked. The disk did not hold more for three engines.
At 1.5 x 10^6 records a day, the customer is too small for lists or a histogram of its own.

| Query | shardstat ms | DuckDB | ClickHouse | Ratio to the faster | With one customer: ms, and ratio |
|---|--:|--:|--:|--:|--:|
| Mode | 84 | 26,198 | 26,707 | 314 | 289, 23 |
| Top-100 by count | 113 | 23,607 | 31,344 | 210 | 552, 12 |
| Top-100 by bytes | 199 | 23,540 | 34,649 | 119 | 1,312, 3.4 |
| p95 | 48 | 3,249 | 1,823 | 38 | 383, 5.6 |
| Invoice | 152 | 2,677 | 3,005 | 18 | |

The invoice's cost follows the number of days and customers, not of records: it took as long on 3 x 10^8.

**NULL sums** are not listed. If they rank first and the column has a NULL, segments answer that round.
