# Counts and sums per group

## Problem

Counts and sums are 15% of an analyst's queries and all of billing. With 1,000 workers on 32 cores, each millisecond of
CPU per 10^6 records adds about 30 ms to a query. The result must also be the same for every shape of the merge tree.

## Scan

A whole segment is answered from its indexes. Otherwise each key maps a row to a digit (its dictionary code or the index
of its time bucket), and the digits form an index into dense arrays. A hash table takes over only where the product of the
radixes exceeds the number of selected rows or 131,072.

`go test ./internal/query/scan -run '^$' -bench Aggregate -cpu 1`: `count(*)` and `sum` over 10^6 rows, in ms, on one core of an AMD EPYC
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
