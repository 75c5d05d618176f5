# Counts and sums per group

## Problem

Counts and sums are 15% of an analyst's queries and all of billing. With 1,000 workers on 32 cores, each millisecond of
CPU per 10^6 records adds about 30 ms to a query. The result must also be the same for every shape of the merge tree.

## Scan

A whole segment is answered from its indexes. Otherwise each key maps a row to a digit (its dictionary code or the index
of its time bucket), and the digits form an index into dense arrays. A hash table takes over only where the product of the
radixes exceeds the number of selected rows or 131,072.

`go test ./internal/query/scan/aggregatescan -run '^$' -bench Aggregate -cpu 1`: `count(*)` and `sum` over 10^6 rows, in ms, on one core of an AMD EPYC
that other jobs kept busy (load 30 to 40 on 32 cores). Each variant turns off one optimization. The variants ran in turn three
times, and each cell is the best and the worst run.

| Query | All on | No dense arrays | No decoded dictionary | No single-group blocks | No complement |
|---|---|---|---|---|---|
| Unfiltered | 0.002 | 0.002-0.003 | 0.002-0.003 | 0.001-0.002 | 0.002 |
| 70% time window | 0.10-0.13 | 0.10-0.12 | 0.11-0.18 | 0.10-0.11 | 0.14-0.16 |
| One customer, 8% | 0.03-0.05 | 0.03-0.05 | 0.03-0.06 | 0.03 | 0.04 |
| Scattered 17% | 0.9-1.6 | 1.0-1.5 | 1.1-1.7 | 0.9-1.3 | 0.9-1.2 |
| Scattered 67% | 1.1-1.9 | 1.1-1.5 | 1.5-2.6 | 1.1-1.4 | 1.5-1.8 |
| By customer | 2.0-3.1 | 3.0-5.1 | 2.9-5.4 | 2.9-4.6 | 2.1-2.6 |
| By status | 3.5-4.9 | 11.3-16.2 | 5.3-8.7 | 3.5-4.7 | 3.6-4.8 |
| By five minutes | 4.4-6.9 | 7.2-11.0 | 6.4-10.5 | 4.3-4.7 | 5.1-10.0 |
| One customer by five minutes | 0.8-1.3 | 0.9-1.5 | 0.6-1.2 | 0.9-1.2 | 0.9-2.0 |

- Dense arrays matter most when groups alternate from row to row.
- Decoding a dictionary once it has been read as often as it has entries saves about a third of a large scan. It loses
  0.2 ms when the scan ends soon afterwards, as in the last row.
- Adding a single-group block from its stored sum helps only the cluster column. I expected it to help time buckets too, but
  rows are clustered by customer within 32,768-row partitions, so a block usually spans several five-minute buckets.
- For a block that is mostly selected, subtracting the other rows from its stored sum saves about 30%.

Before the bit-unpacking kernels used AVX-512, the scattered filters took 4.8 and 5.9 ms. In a profile of all cases, the largest cost
is now the lookup of numbers in the dictionary.

## Exact sums of doubles

Compensated summation still depends on the order of terms, and `big.Float` allocates per row; neither was built. A sum is
a fixed-point number of 128-bit limbs 16 bits apart, so an addition touches one limb and never carries. Only the limbs in
use are allocated.

## Encoding

Key cells are coded against the previous row: a shared prefix for text, a repeated difference for numbers. A month of
five-minute buckets with a count and a sum takes 60 KB, 7 bytes per bucket, and merges in 0.63 ms.

A result of 100,000 rows and four columns took 0.55 to 0.78 s through pgx, and 6.3 MB on the coordinator's link as CBOR, which
is five seconds at 10 Mbit/s. The profile put 22% of the CPU in growing the group table, and 12% in CBOR. Tables now reserve their
groups, and results use the same cell encoding. Together they give 1.07 MB and 0.30 to 0.38 s; the two were not timed
apart. Three alternating runs on an overloaded machine gave 0.62, 0.46 and 0.32 s for the new code, and 0.69, 30.9 and 0.63 s
for the old; the outlier came with a load average near 1,000. `SELECT 1` takes 0.07 to 0.09 ms, and a one-row query on a table 4 ms
(`go test ./test/postgres -run '^$' -bench .`, three workers, TLS).

## Large results, and stored totals less exceptions

On `wide`, `customer_hour_sum` (60,000 rows) was only 1.5 times faster than DuckDB. We had assumed that its scan was the cost. At 5 x 10^7 records the scan took 100 of 254 ms,
and the rest was the result: the driver sorted it twice and copied it three times, the coordinator formatted it twice (for the receipt and for the reply), and the Go client spent 53 ms in `encoding/json`.

| Change | Effect, on a shared machine |
|---|---|
| Format once, into shared buffers; skip a sort or a projection that changes nothing | The coordinator's CPU time went from 120 to 73 ms, and the driver's from 101 to 71. |
| Another JSON library in the client | Rejected: 46 ms with `go-json-experiment`, 31 ms with `segmentio/encoding`, and the client has no dependency today. |
| A reader for the rows alone, which falls back to `encoding/json` | The query went from 231-256 to 143-166 ms. |
| gzip at level 1 | Rejected: it saves 10 ms, and adds 6% to the bytes on the slowest link. |
| If all keys but one have the same digit in most rows, take those groups from the stored totals and subtract the other rows | Without a summary, the scanning worker's CPU time went from 392 to 267 ms, and for `billing_customer_day` from 100 to 64. |

`shardstat bench` on 5 x 10^7 records of `wide` with a summary, 4 threads: medians of 7 queries in ms, in three alternated runs on a shared machine. The answers of the last runs were checked.
Two copies of 10^8 records exceeded the disk that was available, so that size was not measured.

| Query | daa7ddb | b6c2815 |
|---|---|---|
| `customer_hour_sum` | 219, 214, 222 | 166, 143, 149 |
| `status_cache_count` | 44, 43, 34 | 28, 31, 25 |
| `billing_customer_day` | 60, 47, 53 | 38, 39, 28 |
| `customer_count_sum` | 19, 18, 19 | 16, 17, 14 |

## Sums and counts of the production mix

One thread, 10^8 records of `cdn` with summaries, two seeds of 100 queries per class, all checked. The medians were 8 to 12 ms for sums and 3 ms for counts.
A sum over a plain window took up to 45 ms when warm. Its summary leaves the two ends of the window to the segments, and a filter with two ranges did not use the lists of late rows, so it scanned the times of every later segment.
With that corrected, one such query went from 41 to 24 ms. Of the 400 queries, at least five still took 59 to 67 ms. Four of them read 20 to 38 MB of pages that were not cached, and one tested an infix pattern on the largest customer's day.
