# Backfill: parallel compaction within a memory budget

## Problem

One goroutine indexed and merged everything. It needed over 4 GiB, and a query waited for its whole backlog. The goal is 200,000 records of `wide` per
second and core for both copies, with queries at most 3 times their idle time plus 100 ms.

All runs have two workers with 4 threads each, and `shardstat bench --workload wide --load-only --load-shard-concurrency 8` with batches of 50,000 records. Three queries
run in turn meanwhile. The machine was shared, at load averages of 20 to 120, so elapsed times vary by a factor of 2. "Per second" is
records per second of processor time of both workers, until the last merge. "Writes" is the bytes written to logs and segments over the final size.

## Steps

Each row adds to the previous one. They are single runs of 10 million records.

| Design | Memory | Per second | Writes |
|---|---|--:|--:|
| Parallel builds on the heap; merges planned by the sum of their inputs' estimates | 1 GiB | 55,000 | 4.4 |
| The fixed cost of a merge divided among its inputs; parts written unmerged when the heap is full | 1 GiB | 87,000 | 3.6 |
| The same | 8 GiB | 81,000 | 3.0 |
| A large batch is built once, by its writer, and logged as a segment | 8 GiB | 116,000 | 2.25 |
| The same | 1 GiB | 127,000 | 2.25 |

The first design ended its merges early, because it counted 17 MB of buffers for every small input, and then merged the results again.

Leaving the texts of a prebuilt batch uncompressed, as for other short-lived segments, gave 126,000 and 120,000 per second against 124,000
twice, and 3.3 writes against 2.25. So they are compressed.

## Against release 0.1.0

12 million records, alternating, three runs each:

| | Per second | Seconds until merged | Peak memory, MiB | Slowest query, s |
|---|---|---|---|---|
| 0.1.0 | 74,000 to 76,000 | 39 to 40 | 4,270 to 4,440 | 12.8 to 14.1 |
| Now, 8 GiB, before the change of the next section | 116,000 to 118,000 | 14 | 870 to 880 | 0.41 to 1.27 |

## Queries during the load

In longer runs a median took up to 3.2 s. Goroutine dumps showed it waiting for a core. Every background job had its own guaranteed
share, and a backfill runs dozens. They now have one share in common. The filtered median, 30 million records, in ms:

| | Idle | p50 | p90 | Slowest | Per second |
|---|--:|--:|--:|--:|--:|
| A share per job | 10 | 110 | 1,046 | 2,202 | 112,000 |
| **One share**, three runs | 18 to 27 | 60 to 107 | 89 to 186 | 149 to 357 | 94,000 to 108,000 |
| That, with 1 GiB | 31 | 64 | 145 | 280 | 109,000 |
| That, and prebuilt batches merged in tiers of 16, two runs | 14 to 30 | 76 to 90 | 136 to 157 | 202 to 230 | 87,000 to 88,000 |

Tiers cut the segments from about 250 to 85 and 169, but made no query faster: most of its time goes to pages that are new, and so not cached. They were not kept.

## What remains

The goal for throughput is missed by about half. Of roughly 8.5 µs per record, the one build takes 3, each of the two merges 1.5, and decoding,
logging and the network the rest. Two designs were not built:

- One replica merges and the other fetches the file. That would save about 1.5 µs, and send every record over the network once more.
- Writing the final segment straight from the batches. It needs gigabytes for 2^22 rows, and leaves queries a backlog of seconds.

With 1 GiB only one merge fits, on one core, which limits two workers to about 460,000 records/s whatever their cores.
