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

## What remained after that

The goal for throughput was missed by about half. Of roughly 8.5 µs per record, the one build takes 3, each of the two merges 1.5, and decoding,
logging and the network the rest. Two designs were not built then:

- One replica merges and the other fetches the file. That would save about 1.5 µs, and send every record over the network once more.
- Writing the final segment straight from the batches. It needs gigabytes for 2^22 rows, and leaves queries a backlog of seconds.

With 1 GiB only one merge fits, on one core, which limits two workers to about 460,000 records/s whatever their cores.

# Merging once

All figures below are from four cores of a shared machine at load averages of 30 to 70, where the same binary varies by a factor of 1.35. The loader and the coordinator ran on the same cores.

## Who merges

The replica that is not the writer merges, since the writer already builds the batches. The other copy polls for its files, and takes any whose span matches its own parts.

Two protocols were rejected on paper. If the fetching copy plans the merge and asks the other to run it, one early merge on either side leaves their boundaries apart for the rest of the extent.
If the merging copy pushes notices, a lost notice or a merge that it never plans costs a whole timeout. With polling, one policy decides, and the reply says when to stop waiting.

The price is that a backfill crosses the network twice (63 + 49 bytes per `wide` record), and that a bit flipped in memory during a merge reaches both copies, as it already could during the build.

Two faults of the policy showed up on the way. A copy took the seconds between two large batches for the end of the load, merged, and later merged the same rows again.
And a copy that waited for the worker's only merge slot did not delay its writer, so its logs could grow without bound. That is the probable cause of a peak of 24 GB for 13.5 GB of final data.
Four workers with 2.4 x 10^7 `cdn` records each now peaked at 1.09 times their final size, and had merged everything 10 s after the load.

## Steps

Processor seconds of all processes for 2.4 x 10^7 `cdn` records in batches of 400,000, on two one-thread workers. They are single runs, and each row adds to the previous one.

| Design | Seconds |
|---|--:|
| Each copy merges | 92 |
| One copy merges | 74 |
| That with `GOGC=400`, as an experiment | 59 |
| Instead a garbage allowance equal to the reservations, and prebuilt batches without optional indexes. New indexes for patterns had meanwhile made merges slower. | 55, later 64 and 65 |
| Transparent huge pages for the whole heap, alternated with those later runs. Not kept. | 64 and 69 |

With 30% of headroom, the runtime returned each task's buffers to the kernel and faulted them in again. A fixed higher `GOGC` would multiply the memory of 1,000 workers on one machine, so the allowance is additive.
Its first version outlived the last merge, and an idle worker kept 300 MB. Going idle now resets it: 16 MB.

| Kernel | Effect |
|---|---|
| Dense and ascending numbers ranked without a copy, sort buffers reused | Build of 400,000 `zipf` rows: 291 and 305 to 262 and 234 ns per record |
| Merge inputs decoded by the bucket, one prefix comparison per text, a cache of terms | Merge of `cdn`: 770 to 690 ns; of `wide`: 1,490 to 1,470 |

## Result

1.66 x 10^7 `wide` records, two workers with two threads, in records per second of the workers' processor time. The runs with 8 GiB alternated.

| | Before | Now |
|---|---|---|
| 8 GiB | 147,000; 106,000 | 235,000; 177,000; 175,000 |
| 1 GiB | not run | 211,000 |
| During queries, whose time is included | 123,000 | 168,000; 166,000 with 1 GiB |
| Peak memory with 8 GiB, MiB | 540 to 650 | 900 to 1,070 |

The goal of 200,000 is met when the machine is quieter, and missed by an eighth when it is not. The profile is flat. The build has 40% of the workers' time, the merge about as much, and decoding, the log, the network and the collector the rest.
The largest parts are compressing texts (13%), merging dictionaries (9%), system calls (8%), sorting texts (6%) and finding the distinct ones (6%).

| Milliseconds during the load, 35 queries each | Idle | p50 | p90 | Slowest | Slowest before |
|---|--:|--:|--:|--:|--:|
| Mode | 4 | 31 | 71 | 82 | 92 |
| Median with a status | 8 | 48 | 101 | 240 | 149 |
| Top-10 with a cache status | 5 | 67 | 128 | 162 | 136 |

Typical queries are within 3 times their idle time plus 100 ms, and the slowest tenth of the filtered ones is not.

## The slowest queries

The limit is 3 times the idle time plus 100 ms, or about 115 ms.

**Roofline.** In a profile of 10 s, the three queries took about 40 ms of CPU each, against 4 to 8 ms of latency when idle. Prebuilt batches have no optional indexes, so a filtered ranking scans their rows,
and their pages are new. On a worker's two cores that is 20 ms, if the load yields at once.

**Profile.** An execution trace showed that it does not. Compressing, hashing and sorting texts held a core for 8 to 30 ms at a time. The scheduler then grants the query extra cores, but the runtime has only
one spare thread, which also serves the network. The collector's pauses were at most 7 ms, and its assists 19 ms. In the slowest queries, the first round took 50 to 240 ms.

8.4 x 10^6 records, two workers with two threads and 8 GiB, on four cores with the loader and the coordinator. Three alternated runs, with 61 to 71 queries of each kind; these answers were not checked. Times are in ms.

| Design | Median with a status: p50; p90 | Top-10 with a cache status: p50; p90 | Slowest of all | Thousand records per CPU second, queries included |
|---|---|---|---|---|
| Before | 40, 43, 41; 72, 69, 82 | 57, 60, 57; 103, 92, 101 | 203, 238, 167 | 196, 209, 188 |
| **Yields within those steps** | 38, 37, 44; 82, 73, 99 | 44, 48, 51; 84, 91, 108 | 205, 149, 290 | 210, 220, 193 |
| That, and twice the cores plus two as threads | 27, 28, 31; 49, 63, 48 | 42, 43, 41; 73, 74, 76 | 183, 200, 434 | 210, 203, 194 |

**The limit is still missed by the slowest queries**, with either design. The 90th percentile is within it. The yields are kept: the median of the ranking fell by a fifth, at no cost.
More threads gain more, but would change the collector and the kernel's scheduling on every worker, which was not measured for workers with one core. They are not kept.
Neither design moved the maximum in these runs, during which the machine had load averages above 100 and a shared disk. With the yields and the data in memory, the slowest query still took 177, 173, 193 and 135 ms,
and in the first three runs at most one other exceeded 115. A trace of the last showed no single cause. Steps of a merge that unpack, sort or sum a whole column still run for 30 to 86 ms without a yield.

The rate was 188,000 to 220,000 in these nine runs, although it includes the queries' time. Three runs of 1.6 x 10^7 records with a third as many queries gave 204,000 to 210,000.
**Without queries it was 235,000, 230,000 and 252,000**, which meets the goal. No run had more than four cores for the workers.

## Narrow tables against release 0.1.0

Processor seconds of all processes, with one-thread workers:

| Load | 0.1.0 | Before | Now |
|---|---|---|---|
| 100 x 10^5 records as CSV in batches of 10,000: first series | 25, 21, 27 | 36, 33, 37 | |
| The same: second series | 31, 30 | | 32, 29 |
| Seconds until the last acknowledgement, second series | 5.1, 5.0 | | 4.4, 4.1 |
| 64 x 10^6 `zipf` records in batches of 50,000 | 52, 56, 60, 67 | 58, 61 | 70 |
| The same with `--memory 256MiB`, the test bed's budget | | 90 | 71 |

The two figures for "Now" of `zipf` were measured next to the 67. Parsing had not become slower. A CSV load that outlasted the idle delay was indexed in two pieces and merged, which slowed the load further; it now waits for a pause.
With 256 MiB, each copy built `zipf` in four pieces and merged them, because its batches were just below the size for prebuilding. A limit in rows now applies too.
That budget still merges at most 900,000 rows, so a shard of 10^6 ends as two segments. Neither load was repeated with 1,000 workers.
