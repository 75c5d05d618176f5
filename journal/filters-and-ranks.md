# Filters, percentiles and sums at 10^8 records a worker

## Problem

At 10^8 records a day, a query has about 50 ms of one core. After the move to key order, the scans still had four costs that did not follow the question:

- 1% of the records are late, so every later segment overlaps every window, and its whole time column was scanned.
- A `LIKE` decoded every dictionary before any row was tested: 1.6 s for a window of 5 minutes.
- A percentile took 4 or 5 rounds, and each percentile of a query scanned the column again.
- A filtered sum looked up one number per row in a dictionary that does not fit in the cache.

**All figures are from a 32-core machine that other work kept at a load of 30 to 230.** Repeated runs differ by up to 2 times, and CPU time rises with the
load too, so smaller differences mean nothing unless the two sides were interleaved. CPU times are of one thread, with warm pages, and the median of 7 runs.
`cdn` has 10^8 records in 25 segments; "day" is a window of 23 hours.

## Rooflines

| Work | Bytes per day | At 10 GB/s |
|---|--:|--:|
| Compare a 3-bit status | 37 MB | 4 ms |
| Read the codes of `response_bytes` once | 240 MB | 24 ms |
| Both columns of the two segments that a window cuts | 45 MB | 5 ms |

A percentile under a status filter therefore needs about 33 ms. Even a 3% selection touches most cache lines of the column.

## Late rows

| Design, CPU ms on `cdn` | Median, day | Median, 12 h | Sum, day | Sum, 12 h |
|---|--:|--:|--:|--:|
| A list of the late rows of each page, and their values read from the columns | 35 | 34 | 60 | 59 |
| Also a copy of their codes | 19 to 28 | 18 to 26 | 22 to 36 | 21 to 33 |

The wrong guess was that 200,000 random reads are cheap. Each took 100 to 150 ns. Listing the positions first, so that the misses overlap, gained about a quarter,
and huge pages at most as much. The copy removes them, and spares a cold window the value pages of all later segments. `cdn` stays at 17.5 bytes per record.
What remains is the two segments that the window cuts. Moving late rows out of the runs would need no index, but top-k relies on a key being wholly in runs.

## Patterns

A pattern is evaluated per group of 1,024 texts, when a row first needs it. Single texts are tested until they have cost as much as the group would, so no estimate of the selection is needed.

| Median of the busiest customer's day (11% of `cdn`), CPU ms | |
|---|--:|
| No pattern | 14 |
| `%/img/%` and `%/js/%`: trigram filters and common prefixes decide nearly all groups | 18 to 34 |
| `%.mp4`: the groups under `video` are decoded | 57 to 72 |
| `%abc1%`: no filter helps, so this is the cost of decoding and searching alone | 98 to 155 |

The filters take a bit per text. Hexadecimal digits are folded into one symbol, because the trigrams of hashes would fill them. Decoded texts are searched 256 at a time by a kernel that compares three bytes of the literal.
A search in the compressed texts was not built: it needs a state at every prefix length, and so as many unpredictable branches as decoding.

## Rounds

A sample of 32 values per task narrows a bracket about 60 times. Exact counts in equal buckets narrow it 512 times or more, and their reports do not grow when merged.
These are **model results**: the real search and encoding, on 992 analytic log-normal sources, with 6 seeds that all gave the same rounds.

| Values per task | p50 | p95 | p99 | p99.9 | Most bytes of reports |
|---|--:|--:|--:|--:|--:|
| 10^4 | 2 | 2 | 2 | 2 | 0.5 MB |
| 10^6 | 2 | 3 | 3 | 4 | 1.0 MB |
| 10^8 | 2 | 3 | 4 | 4 | 2.0 MB |

At p99.9 the first sample has no value above the rank, so the second round has no upper bound to divide. On 24 real workers with 10^6 records each, alternated three times
with release 0.1.0, an unfiltered or windowed median took 3 rounds (once 2) instead of 4, and a customer's p99 2 instead of 3. It sent 30 to 39 KB instead of 25 to 30. The waits were lost in the noise.

Buckets cost the workers more than samples. Per task of 10^6 records in 12 segments, an unfiltered median took:

| Design | CPU µs |
|---|--:|
| Release 0.1.0, three rounds | 49 to 67 |
| 512 buckets, each found by a search of the dictionary | 470 |
| One walk of the dictionary | 215 |
| One array for all segments, and the square root of a narrow bracket's width as the bucket count | 94 to 124 |

Filtered medians of such a task take 0.5 to 2.9 times the CPU of 0.1.0, at most 0.2 ms more. With fewer than 4 tasks a round is cheaper than wide buckets, so they are left out.

## Kernels

Nanoseconds per block of 256 values from memory, interleaved; the best twentieth of 600 trials.

| | A call per block | One call per page |
|---|--:|--:|
| Compare 3 bits | 31 | 13 |
| Compare 20 bits | 55 | 54 |
| Count below and extract 0.5% of 20 bits, AVX-512 | 68 | 70 |
| The same with AVX2 only | 125 | 94 |

Wide columns are bound by memory, so one AVX2 kernel serves both kinds of processor.

## Sums and groups

Sums by the codes of small columns make a sum under a status or size filter a subtraction: 8 to 32 ms for a day of `cdn`. Under two such filters it still takes 113 to 183 ms, of which the dictionary lookups are the largest part.
With the sums by customer, `customer_count_sum` takes 48 ms of CPU for 10^8 records; scanning took 110 to 169 ms for half as many. Separate counters for adjacent rows took `status_cache_count` from 290 to 213 ms.
Merging six tables of 60,000 groups takes 34 to 43 ms instead of 59 to 90, with an index without pointers that first tries the next group in order.

## Results on `wide`

10^8 records, 4 threads, real processes, no day summary; median waits in ms. Every answer was checked. The peer is the faster of DuckDB and ClickHouse, as measured with release 0.1.0
**at a load of 10 to 27, and not again**. The two 8 GiB runs had loads of about 230 and 160, and differ by two small changes. The second and the 1 GiB run shared the worker with a summary's build.

| Query | Peer | 0.1.0 | 8 GiB, first run | Second run | 1 GiB | Peer / second run |
|---|--:|--:|--:|--:|--:|--:|
| `p50_p95_p99_bytes` | 1,031 | 10 | 22 | 22 | 39 | 46 |
| `median_ttfb` | 1,716 | 4 | 5 | 7 | 8 | 235 |
| `p99_ttfb_miss` | 663 | 27 | 46 | 44 | 34 | 15 |
| `median_bytes_status200` | 1,536 | 33 | 50 | 35 | 105 | 44 |
| `median_bytes_rare_customer` | 88 | 13 | 8 | 6 | 6 | 14 |
| `p95_ttfb_like_api` | 2,114 | 2,334 | 591 | 485 | 1,448 | 4.4 |
| `p95_ttfb_like_api_customer` | 559 | 2,373 | 10 | 8 | 6 | 71 |
| `p95_ttfb_like_api_5min` | 17 | 1,616 | 53 | 30 | 28 | **0.6** |
| `customer_count_sum` | 266 | 375 | 80 | 53 | 78 | 5.0 |
| `customer_hour_sum` | 1,033 | 654 | 727 | 522 | 624 | **2.0** |
| `status_cache_count` | 332 | 120 | 119 | 95 | 108 | 3.5 |
| `billing_customer_day` | 1,548 | 518 | 187 | 136 | 144 | 11 |
| `billing_p95_five_minute` | 198 | 41 | 36 | 15 | 31 | 13 |

The figures of 0.1.0 are from the peers' quieter run. Whether the first four rows are slower than it for any reason but the load is not known.

## Misses

**A percentile under a status filter over most of a day takes 60 to 100 ms of CPU, not 50.** In one profile of 63 ms, the scan of the values was 24, the filter 10, building and reading
the selection 8, the random draw 7 and the cut segments 2. Tried: a list of block spans as the selection, then a bitmap with a kernel per page; under this load neither was clearly faster.
Only reading less can beat 33 ms. Storing the status codes again in the order of the sizes would make this a rank query, for an estimated 0.25 bytes per record, and for one measure only. It has [since been built](ranked-codes.md).

**`p95_ttfb_like_api_5min` takes 44 ms of CPU, and would have to take under 23.** Half of it decodes single texts, each of which follows up to 15 others in its bucket. Groups in which
small customers' directories alternate cannot be decided by a filter. Tried: texts one by one (34 to 39 ms on half the records), and each page's texts prefetched in a batch (36 ms). The batch stays because it reads cold pages in parallel.

**`customer_hour_sum` takes 0.7 s of CPU in the scan, and over half of its wait comes after the round.** In key order a block has both hours of its segment, so every row needs its number. Tried: bucket hints that fit in the first cache, and
decoding keys outside the table's mutex, which took the scan of half the records from 384 to 355 ms. The rest is sorting, encoding and formatting 60,000 rows, in none of which one function dominates.
