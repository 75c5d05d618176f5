# Queries over 30 days: customers, cut days and the open extent

## Problem

[Day summaries](day-summaries.md) answered whole UTC days for all customers. One customer's top-100 by bytes, small customers and windows that cut days missed the goal of 1 s and 1% of the stored bytes.
`bench --queries history,history-edges --cold` now times all of them. The machine was shared, at load averages of 20 to 100, so times vary by a factor of 2. Bytes do not.

## Results

`cdn` with 1.25 x 10^8 records over 30 days, seed 9: 48 segments and 2.9 GB per copy, every extent with its summary. A worker has one thread and 256 MiB.
Cells are the median of three cold runs in ms, and the share of a copy that was read. Every answer was checked. The typical customer has 1% of the records, and the small one is the 501st.

| Query | Whole UTC days | From 05:00 to 05:00 | From 14:23:17 to the end | Small customer, whole days |
|---|--:|--:|--:|--:|
| Mode | 117, 0.13% | 213, 0.75% | 379, 0.42% | |
| Top-100 | 115, 0.13% | 276, 0.85% | 207, 0.47% | |
| Top-100 by bytes | 136, 0.15% | 525, **1.9%** | 415, **1.3%** | |
| p95 | 126, 0.07% | 424, **2.1%** | 331, **1.4%** | |
| Invoice | 196, 0.10% | 365, 0.97% | 361, **1.5%** | |
| Mode, one customer | 85, 0.05% | 630, 0.15% | 119, 0.11% | 393, 0.47% |
| Top-100, one customer | 104, 0.06% | 277, 0.40% | 205, 0.27% | 317, 0.47% |
| Top-100 by bytes, one customer | 548, 0.52% | 852, 0.71% | 562, 0.63% | **1,053**, 0.86% |
| p95, one customer | 205, 0.09% | 403, 0.18% | 298, 0.15% | 497, 0.32% |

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
Nor do all records: with many workers, a leader from another region is therefore looked up in every segment. On two workers and one day, that took 0.6 MB per segment. We did not measure 30 such days.

## Windows that cut days

| Design, on 2.4 x 10^8 records, from 14:23:17 | Top-100 | p95 | One customer's p95 |
|---|--:|--:|--:|
| Segments for every extent with a cut period | 273 ms, 30 MB | 304 ms, 45 MB | 327 ms, 7.2 MB |
| Lists bound the cut periods, and segments verify; histograms answer the whole periods of an extent | 191 ms, 27 MB | 409 ms, 65 MB | 199 ms, 5.9 MB |

The p95 read more at first. A segment evaluates a filter on its late rows only if that has one time condition, and if no row before midnight counts as punctual. We fixed both, and the table of results
has 39 MB on newly loaded data. The split should gain more with 25 segments a day than with two; we did not measure that.

**The miss in bytes remains.** In key order, the segment that contains an end of the window has to read its whole column of times, 11 MB, and 10 MB of sizes. That is the floor per end, and it is 0.7% of this
small dataset; at 10^8 records a day it would be 0.03%. In the profile, `pread` is a fifth to a third of the CPU time. The invoice also reads late rows from the full columns: one cut day of 10^8 records took 553 ms and 69 MB.

## Small customers

| Design | Summary, bytes per record | Mode | Top-100 | By bytes | p95 |
|---|--:|--:|--:|--:|--:|
| Segments | 0.8 | 360 ms, 25 MB | 282 ms, 17 MB | 1,242 ms, 53 MB | 250 ms, 9 MB |
| Segments, without their directories and hash indexes (the default) | 0.9 | 393 ms, 14 MB | 317 ms, 13 MB | 1,053 ms, 25 MB | 497 ms, 9 MB |
| Long lists and histograms down to about the 650th customer | 6.9 | 108 ms, 2.5 MB | 127 ms, 2.5 MB | 147 ms, 3.2 MB | 204 ms, 4.9 MB |
| The same for all 5,000 customers | 16 | not timed | | | |

A small customer's list is a copy of its records, so the last two designs would break the goal for storage, and we did not keep them.
Segments cost 5 to 20 ms each, in 45 to 150 reads that one thread issues in turn. By bytes, half of those are pages of the dictionary of sizes.
At that rate the 750 segments of 30 full days would take 4 to 15 s. One second allows 1.3 ms per segment, which no layout by segment reaches.

## The open extent

10^8 records in 25 segments without a summary, one thread. Medians in ms; the invoice is one unchecked run. Yesterday's late records are in the window, as they are in a month.

| | Mode | Top-100 | By bytes | p95 | Invoice |
|---|--:|--:|--:|--:|--:|
| Cold, all customers | 124 | 149 | 110 | 214 | 78 |
| Cold, one customer | 168 | 325 | 533 | 285 | |

Warm, and with a window that rejects the late records, the searches took 11 to 51 ms. So a cold open extent costs up to five times what 30 summaries do, but stays within the second.
Late records cost more only if the window starts at that day: the invoice then took 2.5 s cold and 263 ms warm. A summary of an open extent's first batches would remove both costs, and was not built.

## Beside other engines

`bench/peers.sh history -records 125000000 -seed 9 -worker-memory 256MiB`, one engine after the other on one core. A peer's time is one cold run, and every answer was checked.
That harness loads under the small budget, which makes more segments, and its last day has no summary. The last column relates the peers to the table of results instead.

| Query | shardstat ms | DuckDB | ClickHouse | Ratio to the faster | With all summaries |
|---|--:|--:|--:|--:|--:|
| p95 | 120 | 7,144 | 12,721 | 60 | 57 |
| Invoice | 320 | 6,060 | 11,206 | **19** | 31 |
| Mode, one customer | 83 | 13,104 | 40,118 | 158 | 153 |
| Top-100, one customer | 114 | 12,468 | 36,178 | 110 | 120 |
| Top-100 by bytes, one customer | 739 | 16,384 | 48,167 | **22** | 30 |
| p95, one customer | 222 | 5,368 | 9,234 | **24** | **26** |
| Top-100, small customer | 653 | 10,514 | 23,898 | **16** | 33 |
| p95, small customer | 616 | 4,364 | 7,708 | **7** | **9** |

In that harness the ranking by bytes read 44 MB, about 1.5% of a copy. The peers' times grow with the records and ours mostly with the days, so the ratios depend on the size of the disk.
We tried no second design for the invoice or for a typical customer's p95.
