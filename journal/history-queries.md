# Queries over 30 days: customers, cut days and the open extent

## Problem

[Day summaries](day-summaries.md) answered whole UTC days for all customers. One customer's top-100 by bytes, small customers and windows that cut days missed the goal of 1 s and 1% of the stored bytes.
`bench --queries history,history-edges --cold` now times all of them. The machine was shared, at load averages of 15 to 130, so times vary by a factor of 2. Bytes do not.

## Results

`cdn` with 1.25 x 10^8 records over 30 days, seed 9. The whole cluster shares one core, a worker has one thread and 256 MiB, and the last day has no summary.
Cells are the median of three cold runs in ms, and the share of a copy that was read. Every answer was checked. The typical customer has 1% of the records, and the small one is the 501st.

**Small segments:** loaded under that budget, in batches of 50,000 records. 180 segments and 3.2 GB per copy.

| Query | Whole UTC days | From 05:00 to 05:00 | From 14:23:17 to the end | Small customer, whole days |
|---|--:|--:|--:|--:|
| Mode | 72, 0.15% | 168, 0.38% | 123, 0.3% | |
| Top-100 | 80, 0.16% | 183, 0.72% | 127, 0.32% | |
| Top-100 by bytes | 126, 0.21% | 268, 0.85% | 160, 0.43% | |
| p95 | 84, 0.064% | 143, 0.36% | 116, 0.24% | |
| Invoice | 265, 0.44% | 198, 0.31% | 274, 0.62% | |
| Mode, one customer | 82, 0.096% | 122, 0.21% | 104, 0.19% | 548, **1.2%** |
| Top-100, one customer | 145, 0.26% | 257, 0.53% | 252, 0.5% | 786, **1.2%** |
| Top-100 by bytes, one customer | 811, **1.4%** | 970, **1.4%** | 901, 0.51% | 899, **2%** |
| p95, one customer | 104, 0.086% | 113, 0.13% | 105, 0.13% | 472, 0.66% |

**Large segments:** loaded without a budget, in batches of 400,000. 43 segments and 2.9 GB per copy.

| Query | Whole UTC days | From 05:00 to 05:00 | From 14:23:17 to the end | Small customer, whole days |
|---|--:|--:|--:|--:|
| Mode | 70, 0.14% | 151, 0.86% | 113, 0.48% | |
| Top-100 | 73, 0.14% | 164, 0.95% | 132, 0.54% | |
| Top-100 by bytes | 96, 0.2% | 293, **2.1%** | 198, **1.4%** | |
| p95 | 101, 0.073% | 256, **2.2%** | 194, **1.5%** | |
| Invoice | 118, 0.12% | 379, **1.6%** | 334, **1.6%** | |
| Mode, one customer | 59, 0.077% | 99, 0.13% | 100, 0.13% | 228, 0.46% |
| Top-100, one customer | 94, 0.12% | 138, 0.25% | 124, 0.26% | 222, 0.43% |
| Top-100 by bytes, one customer | 329, 0.62% | 320, 0.69% | 358, 0.69% | 312, 0.91% |
| p95, one customer | 86, 0.08% | 106, 0.11% | 108, 0.11% | 173, 0.2% |

Every query takes under a second. The size of the segments decides which ones read more than 1%: a window's end costs one segment's columns, and a lookup costs a few pages in every segment.

## Leaders of other regions

A search asks every worker for the exact totals of all candidates. In `cdn`, 32 to 44 of a top-100's are of other regions, and in none of this worker's lists. Each is then looked up in every segment.
Each worker had one thread. Times are medians of cold runs, and bytes are those of all workers.

| Design | 4 regions, 30 days of 10^6 records: top-100 | By bytes | 2 regions, one day of 10^8 records: top-100 | By bytes | Bytes per record at 10^8 |
|---|--:|--:|--:|--:|--:|
| Lookups in the segments' hash indexes (the default) | 265 to 343 ms, 2.4% | 289 to 350 ms, 2.4% | 191 ms, 0.62% | 164 ms, 0.56% | 0 |
| A Bloom filter of the day's keys, 8 bits per key | 195 to 206 ms, 1.5% | 223 to 232 ms, 1.6% | | | |
| The same with 12 bits (`worker --key-filter`) | 206 to 208 ms, 1.4% | 215 to 251 ms, 1.4% | 17 ms, 0.02% | 16 ms, 0.02% | 0.4 |

**Profile.** A full segment costs 6.7 ms in about 45 reads: 32 pages of the hash index, 7 pages of stored hashes for its wrong guesses, and the directories. The hash index is half of the time in reads.
**Roofline.** A cold read took 50 to 100 µs here. One read per key and segment is 24,000 reads for 750 segments, so at least 1.2 s. At the measured rate, 30 full days take 5 s; the disk did not hold them.

With 8 bits, 3% of the keys passed, so some key passed on most days and 106 of 120 segments were still opened. With 12 bits 24 were. On small days the filter's pages are themselves 0.7% of the data, one per key and day.
From the day of 10^8 records we estimate 0.3 s for 30 days, and 0.05 s more for each day on which a key passes wrongly, which is one in five.

The filter is off by default. That day took 21.9 bytes per record with it and 21.5 without; with 1,000 shards the segments alone take 21.8, and the goal is 22.
It also proves only absence: a foreign leader that this worker served once on a day is still looked up in that day's segments.
A first version reserved its memory beside the lists. With 256 MiB a typical customer then lost its lists, and its ranking took 4 s, so the filter is now built after them.

## One customer's top-100 by bytes

We counted exactly, on 2.4 x 10^8 records, why its 110 leaders are missing from lists of 1,024 keys. Of 3,300 pairs of a key and a day, 556 had no record and 43 had only small responses.
Lists of 8,192 keys would still miss 556 and 34, so longer lists do not help.

| Design | Records | ms | MB |
|---|--:|--:|--:|
| Lists that the build's memory had left out, so segments alone | 2.4 x 10^8 | 2,505 | 125 |
| Lists, and lookups in segments | | 951 | 53 |
| Lookups skip a directory that is not cached, if they are few | | 696 | 41 |
| The same | 1.25 x 10^8 | 911 | 41 |
| And a bit per hash prefix that proves absence | | 304 | 15 |

The bucket sets take 0.12 bytes per record at 4 x 10^6 records a day. Their total is limited, and a group of more than 2^19 records gets none.

A path that all customers share has a run in every page of a segment, and a lookup prefetched the sizes of all of them. It now skips the runs without a selected row.

| Design | Large segments | Small segments |
|---|--:|--:|
| Prefetch of all runs | 420 ms, 0.98% | 703 ms, 1.7% |
| Of the selected runs (the default) | 277 ms, 0.62% | 640 ms, 1.4% |
| And the key filter behind the bucket sets | | 948 ms under more load, 0.97% |

**The miss in bytes remains for small segments.** About 11 candidates a day pass the bucket set, and each of the 180 segments is opened for them: 5 MB of hash indexes, 8 MB of stored hashes,
8 MB of directories and 7 MB to find the customer's code. The floor of this design is a page per candidate and segment, 5 MB or 0.16%.

## One customer's p95 and the invoice

With few workers, the first round asked for a sample that was finer than the histograms' pages, and so read all 1,270 of them: a quarter of all CPU samples. It now interpolates from the page index if there are many pages.
The bracket is then wider, and the search took 3 to 5 rounds.

| Query, large segments | Design | Medians of three alternated runs, ms | MB |
|---|---|--:|--:|
| One customer's p95 | Sample from the pages | 155, 181, 124 | 3.4 |
| | Sample from the page index (the default) | 105, 104, 82 | 2.3 |
| Invoice | A lookup in the result's table per customer and period (the default) | 96, 92, 99 | 3.4 |
| | One array of totals for all days with the same customers | 83, 84, 101 | 3.4 |

The array's gain is within the noise, so we did not keep it. A cold query that matches no record takes 26 ms, which is the floor. Of the rest, half is reading and decompressing pages, a third adding the cells, and a sixth the last day.

With small segments the invoice took 199 ms and 13.9 MB, because those of the last day had too few rows to store a sum per customer. A segment now stores them from 128 rows per customer instead of 256.
The tables of results were loaded before that change, and the comparison with other engines after it.

## Windows that cut days

| Design, on 2.4 x 10^8 records, from 14:23:17 | Top-100 | p95 | One customer's p95 |
|---|--:|--:|--:|
| Segments for every extent with a cut period | 273 ms, 30 MB | 304 ms, 45 MB | 327 ms, 7.2 MB |
| Lists bound the cut periods, and segments verify; histograms answer the whole periods of an extent | 191 ms, 27 MB | 409 ms, 65 MB | 199 ms, 5.9 MB |

The p95 read more at first. A segment evaluates a filter on its late rows only if that has one time condition, and if no row before midnight counts as punctual. We fixed both, and the table of results
has 39 MB on newly loaded data. The split should gain more with 25 segments a day than with two; we did not measure that.

**The miss in bytes remains.** In key order, the segment that contains an end of the window has to read its whole column of times, 11 MB, and 10 MB of sizes. That is the floor per end, and it is 0.7% of this
small dataset; at 10^8 records a day it would be 0.03%. In the profile, `pread` is a fifth to a third of the CPU time.

Two things multiply that floor in the table of large segments. A window in another time zone has two ends. And a batch of 400,000 records spans two hours, so an extent can begin with more than
one punctual row in 32 of the day before, and its first segment is cut too. Small segments and batches are a third design: the six queries that read 1.4 to 2.2% then read 0.24 to 0.85%, and one customer's lookups cost more.

## Small customers

| Design | Summary, bytes per record | Mode | Top-100 | By bytes | p95 |
|---|--:|--:|--:|--:|--:|
| Segments | 0.8 | 360 ms, 25 MB | 282 ms, 17 MB | 1,242 ms, 53 MB | 250 ms, 9 MB |
| Segments, without their directories and hash indexes (the default) | 0.9 | 393 ms, 14 MB | 317 ms, 13 MB | 1,053 ms, 25 MB | 497 ms, 9 MB |
| Long lists and histograms down to about the 650th customer | 6.9 | 108 ms, 2.5 MB | 127 ms, 2.5 MB | 147 ms, 3.2 MB | 204 ms, 4.9 MB |
| The same for all 5,000 customers | 16 | not timed | | | |

A small customer's list is a copy of its records, so the last two designs would break the goal for storage, and we did not keep them.

**Profile.** Reading, decoding and packing single pages of the dictionary of sizes was two thirds of a worker's time for the p95, and three quarters for the ranking by bytes. Three further designs, on large segments:

| Design | p95, ms | By bytes, ms |
|---|--:|--:|
| Before, in three alternated runs | 284, 329, 234 | 858, 703, 498 |
| Fences: a search reads one page of the dictionary, and the first sample is interpolated | 179, 151, 132 | |
| All needed pages in one read, decoded once and not packed | | 414, 338, 318 |
| Both, with four threads on the one core to overlap the reads; one thread took 137 and 286 then | 110 | 255 |

The overlap gained too little to keep: a cold read mostly costs CPU time here. Fences take 8 bytes per 4,096 distinct numbers.

**Roofline.** A segment still costs 2.5 ms for the p95 and 4 to 6 ms for a ranking, in at least 15 reads that depend on each other: the file's directory, the customer's code, its rows, and their values.
The 750 segments of 30 full days would take 2 to 5 s on one core. One second allows 1.3 ms per segment, which is about the cost of those 15 reads alone.

## The open extent

10^8 records in 25 segments without a summary, one thread. Medians in ms; the invoice is one unchecked run. Yesterday's late records are in the window, as they are in a month.

| | Mode | Top-100 | By bytes | p95 | Invoice |
|---|--:|--:|--:|--:|--:|
| Cold, all customers | 124 | 149 | 110 | 214 | 78 |
| Cold, one customer | 168 | 325 | 533 | 285 | |

Warm, and with a window that rejects the late records, the searches took 11 to 51 ms. So a cold open extent costs up to five times what 30 summaries do, but stays within the second.
Late records cost more only if the window starts at that day, and so rejects them. The invoice then read all sizes: 3.2 and 4.0 s cold, and 266 MB per worker.
It now subtracts the segment's copy of those rows from the stored sums, in 379 and 303 ms and 19 MB. A summary of an open extent's first batches was not built.

## Beside other engines

`bench/peers.sh history -records 125000000 -seed 9 -worker-memory 256MiB`, one engine after the other on one core. Our time is the median of three cold runs, DuckDB's is one, and every answer was checked.
ClickHouse took 1.8 to 2.9 times as long as DuckDB in the earlier comparison, and was not run again. The harness makes small segments; the last column relates DuckDB to the table of large ones instead.

| Query | shardstat ms | DuckDB | Ratio | Earlier ratio | With large segments |
|---|--:|--:|--:|--:|--:|
| p95 | 97 | 5,910 | 61 | 60 | 58 |
| Invoice | 192 | 4,460 | **23** | 19 | 38 |
| p95, one customer | 82 | 3,920 | 48 | 24 | 45 |
| Top-100 by bytes, one customer | 771 | 12,537 | **16** | 22 | 38 |
| p95, small customer | 503 | 3,912 | **8** | 7 | **23** |
| Top-100, small customer | 630 | 10,081 | **16** | 16 | 45 |
| Top-100 by bytes, small customer | 930 | 9,149 | **10** | | **29** |

One customer's mode and top-100 had ratios of 158 and 110 in the earlier comparison, in which DuckDB took 1.1 to 1.4 times as long. The invoice now reads 4.5 MB in this harness; 30 times DuckDB's speed would be 149 ms.
The peers' times grow with the records and ours with the days and segments, so the ratios depend on the size of the disk.

## The production mix

400 warm queries on 1.7 x 10^7 records, alternated: the p50 was 7.0 and 6.1 ms before the changes to dictionaries and prefetches, and 6.6 and 7.2 after; the p99 was 90 and 83 ms, and 93 and 97.
Those differences are within the noise of this machine. The answers of one run after the changes were checked.
