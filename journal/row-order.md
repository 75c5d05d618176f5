# Row order within a segment

## Problem

Most queries have a time window, and many filter on one customer. Arrival order serves neither: late records widen
every block's time range, and a customer's rows are in every block.

Sorting a whole segment by (customer, time) was rejected on paper. A window without a customer would need two binary
searches for each of 1,000 customers, about 0.8 ms of cache misses.

## Options

Two layouts were built: pure time order, and time partitions that are sorted by customer inside. Both rely only on block
minima and maxima, and both store a batch index per row, because a snapshot can end inside a segment.

CPU µs per query on 10^6 cache-cold records with URL keys; median of three runs, with the range. The variants ran at the
same time on an overloaded machine, so only ratios above about 1.5 mean anything.

| Query | Time order | Partitions of 8,192 | 32,768 | 131,072 |
|---|---|---|---|---|
| Mode, 1 hour | 58 (37-91) | 78 (44-124) | 96 (62-131) | 172 (82-216) |
| Mode, 12 hours | 370 (285-527) | 419 (307-678) | 488 (361-579) | 614 (347-618) |
| Mode, 1.3% customer | 787 (717-887) | 294 (277-524) | 263 (144-296) | 126 (124-308) |
| Top-100, 12 hours | 1,036 (936-1,141) | 1,531 (1,105-1,789) | 1,639 (1,003-1,699) | 1,531 (949-1,584) |
| Top-100, 13% customer, 20 hours | 1,022 (987-1,110) | 638 (559-666) | 390 (341-694) | 386 (236-391) |
| Median, 12 hours | 224 (181-296) | 195 (172-260) | 207 (159-211) | 253 (252-333) |
| Median, 1.3% customer | 554 (434-682) | 156 (138-238) | 94 (61-117) | 98 (76-109) |
| Sum, 1 hour | 41 (27-48) | 219 (183-319) | 440 (227-505) | 631 (466-797) |
| Sum, 12 hours | 58 (55-82) | 144 (98-176) | 295 (102-382) | 470 (355-500) |
| Sum, 13% customer, 20 hours | 1,507 (1,488-1,940) | 666 (394-682) | 205 (85-305) | 117 (63-180) |

## Choice

Partitions of 32,768 rows. They lose up to 0.6 ms on windows alone, and gain up to 1.3 ms on customer filters. At
production size the difference is larger: a window cuts two partitions however large the segment is, while a customer
filter in time order reads the whole column. This is now the order `time`.

# Key order, time order and the hybrid

## Problem

A filtered top-k in time order counts every selected row into an array as large as the dictionary. If the rows are sorted by (customer, URL, time), it can visit the heavy URLs
in descending order, count bits in each one's run, and stop early. A prototype was 7 to 300 times faster that way, and 3 to 9 times slower on a 5-minute percentile.
It assumed that a URL has one customer, had no late records, and was not measured cold.

## Options

All three orders were built; the hybrid keeps only keys with at least 4 rows in runs. Each variant was a cluster with one shard of 10^8 `cdn` records and one core per worker.
The same 289 queries of the production mix, without the flat selections, went to the four clusters in turn, and gave equal rows. Other jobs kept the load average
at 50 to 120 on 32 cores, and above 200 at the end of the cold runs, so times are too high, and a single p99 means little.

| Milliseconds | Key | Hybrid | Time | Key, 2^23 rows |
|---|--:|--:|--:|--:|
| Warm, geometric mean, three runs | 27.5, 21.9, 22.1 | 27.8, 22.2, 22.1 | 19.9, 19.3, 18.9 | 23.0, 20.3, 20.5 |
| Warm, mean | 52, 43, 48 | 53, 43, 41 | 48, 47, 43 | 47, 39, 40 |
| Warm, p99 | 275, 301, 674 | 364, 340, 277 | 370, 332, 308 | 329, 231, 295 |
| Cold, geometric mean of 49 queries, one run | 336 | 494 | 468 | 334 |
| Cold, mean | 806 | 994 | 937 | 631 |
| Cold, MB read, geometric mean | 27 | 38 | 34 | 28 |
| Bytes per record | 17.8 | 18.3 | 18.9 | 16.5 |

The first warm run had earlier scans. In the third, the first variant still read some pages from the disk. A cold query ran in a restarted worker, after its files were evicted; the last two variants ran after the first two.

| Geometric mean of worker CPU, ms, second run | Key | Hybrid | Time |
|---|--:|--:|--:|
| Top-k of one customer | 3.4 | 6.5 | 5.2 |
| Percentile of one customer, with a pattern | 6.4 | 13.9 | 17.1 |
| Top-k with a status or a size | 55 | 44 | 67 |
| Top-k by bytes with a pattern | 278 | 398 | 415 |
| Top-k over a window alone | 36 | 28 | 24 |
| Percentile over a window alone | 21 | 16 | 14 |
| Sum or count over a window alone | 11 | 6.2 | 1.9 |

## Choice

Key order, by a small margin. Warm, time order has the best geometric mean, because it wins on queries that are cheap in any order; the mean and the tail, which decide the p99, are about equal.
Key order is 1.4 times faster cold, which is the state of most of 60 days, and 6% smaller. The hybrid is between the two on most queries, and the worst cold.

I expected the prototype's factors, and was wrong. Only the two segments at the ends of a window are cut by it, a late record makes every later segment partial, and the prototype left out the cost of finding
runs in packed, paged arrays. That was a quarter of a filtered top-k, until the frequent keys got a list of their runs and shared keys their runs' lengths. A bitmap of run starts then had no reader, and was removed.

Key order is not chosen if the key does not determine the cluster. On `analyst`, whose objects are requested by any customer, it made nearly one run per row, and an index of 2.7 bytes per record.

Segments stay at 2^22 rows. Twice that size was as fast or faster on this mix, and 1.1 to 1.3 bytes per record smaller, but it doubles the scan of a short window and the parts that a backfill queues. That was not measured on `wide`.
