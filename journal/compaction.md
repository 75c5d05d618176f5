# Compaction policy

The figures here are for release 0.1.0. [backfill.md](backfill.md) describes the parallel tasks that replaced its single goroutine.

## Problem

Query time grows with the number of segments, and merging costs the CPU and disk that acknowledgements need.
In a profile of ingest at 4 million records/s, building and merging were 35% of the workers' CPU.
All runs below shared a 32-core machine with other jobs, at load averages of 50 to 480. They used an open-loop
client with CSV batches of 4,000 records, 100 Mbit/s links and single-threaded workers, and omit the first 5 s.

## Merge rule

A segment merges with its successors if its rows are at most `ratio` times theirs. The figures are model results
for 10^8 rows, from `TestPolicyBoundsSegmentCountAndAmplification`:

| Traffic | Ratio | Most segments | Merges per row | Writes per row |
|---|---|---|---|---|
| builds of 2^20 rows, unread | 1/15 | 19 | 1.8 | 2.7 |
| builds of 6,000 rows, unread | 1/15 | 39 | 4.1 | 2.7 |
| builds of 1,200 rows, read | 1/3 | 24 | 6.4 | 3.5 |
| 12,000 rows, then idle, repeatedly | 4 | 11 | 11.4 | 11.7 |

Merging everything whenever an extent is idle would rewrite up to 2^24 rows for each batch of a slow shipper, so
only a sealed extent does that. Half of all copies are never read, so they get the wide tiers.

The tail stays in the log file, not on the heap, so a backlog costs no memory. Indexing a new batch of 1,000 rows and
two columns inside a query took 0.6 ms, which is why a copy that is being read indexes at once.

## Workers in step

The first version had fixed thresholds and tiers of 4 everywhere. With 1,000 workers and 1,000 batches/s it sustained
4.0 million records/s at a p50 of 30 ms, but the p99 was 1,371 ms. Most seconds had a p99 under 100 ms. There was a
peak every 5 s, when all workers built, and a large one after 21 s, when they all merged.

I added a random factor per worker to the thresholds, and tiers of 16 for unread copies. The two were measured only
together: 200 workers on 8 cores, 200 batches/s, 45 s, alternating.

| | p99, ms | Worker user CPU, cores |
|---|---|---|
| fixed thresholds, tiers of 4 | 230, 164, 236 | 1.4, 1.4, 1.3 |
| random thresholds, tiers of 16 | 34, 44, 50 | 1.2, 1.2, 1.1 |

One run of the new version with 1,000 workers collapsed to a p50 of 14 s. The machine was then short of memory and at a
load average of 550, so the run says nothing about the change, and it has not been repeated.

## A spare thread

With `GOMAXPROCS=1`, Go preempts a merge only every 10 ms, and a write has several steps that each wait for that. A worker now
raises `GOMAXPROCS` to 2 during a build or merge of 8,192 rows or more. Lowering that thread's priority was not tried, because
a query can wait for the lock that a build holds. 40 workers, 400 batches/s, 30 s, alternating:

| | p50, ms | p99, ms | Worker CPU, cores |
|---|---|---|---|
| one thread | 29, 26, 25 | 162, 120, 119 | 4.6, 4.1, 3.5 |
| spare thread | 27, 26, 26 | 50, 35, 45 | 4.8, 3.9, 3.6 |

`shardstat bench` first gave a p99 of 205 ms for the same traffic, with `--records 10000`. With `--records 2000000` it
gave 60 ms. The likely cause is that, in the small dataset, a few batches of 4,000 records pass a day and open a new extent.

## Log files

The first version started a new log file after every segment write. Creating files was 12% of the CPU in a profile of
100 workers, most of it inside appends. An active extent now keeps its file up to 32 MiB. The gain was not measured by itself.
