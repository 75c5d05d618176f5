# A slow machine and a lost zone, on real machines

## The question

Does the second copy now remove the tail of a slow machine, and does a zone outage stay under 3 s? The [last run](where-the-time-goes.md) said no to both, but the speed checks,
the depth of the tree and the short collection of byte counts came after it, and it had no earlier release beside it. One machine cannot answer this: its workers share the disk,
the memory bus and the kernel's cache, and it holds no 12 full-size workers.

The smallest cluster that can has three zones of two machines, so that a machine is not a zone. That run already has the power loss and the skewed clocks.

## The answer

- **A zone outage stays under 3 s:** the slowest query took 1.3 s, against 3.2 s with 0.3.0. Afterwards the p99 is 2.1 times the healthy one, and the goal is 2.
- **The second copy shortens the tail of a slow machine, but does not remove it.** The p99 is 572 ms, against 984 with 0.3.0, and 2.6 times the healthy one. The goal is 1.35.
  With 5 GiB per worker instead of 3.3, it is 1.9 times, and 1.3 times once the fault is 10 s old.

## Setup

Twelve workers with 10^8 `cdn` records each (seed 7312), in hourly segments and two copies, without day files or day summaries. Six virtual machines (AMD EPYC, 4 cores, 16 GiB) each ran two workers of each release,
with `--threads 1 --memory 3400MiB` and one core each. So both releases had the same machines and their own formats, and took turns without a restart. The new one was `cd594814` with the change of `25a873e7`.
Three coordinators had `--bandwidth 1Gbit --repair-delay 2h`; the default would have copied the day during each outage. Traffic crossed tunnels with a round trip of at least 2 ms, and the hypervisor took 11 to 26% of the machines' busy time.

```sh
shardstat bench --server "$URLS" --workload cdn --shards 12 --records 100000000 --seed 7312 --skip-compaction-wait \
  --ingest-rate 12 --ingest-batch-rows 1200 --queries production --count 500 --query-seed "$SEED" --warmups 0 --profile --record run.rec
```

The client limited a flat selection to 10^5 pairs per worker, which is its size on 1,000 workers. After 400 other queries, each of three seeds ran healthy and then with a fault. A row compares the same queries, from the fault's start on.
The slow machine ran for 2 ms out of every 40, and was another one for each seed. Later phases repeat the seeds, so their second copies are warmer. **All 15,465 answers were right, and no query failed.** The cluster took 33 core-hours.

## A slow machine

| ms | Queries | Healthy p99, by seed | Slow p99, by seed | Healthy p50, p90, p99 | Slow p50, p90, p99 | p99 from 10 s on: healthy, slow |
|---|--:|---|---|---|---|---|
| 0.3.0 | 928 | 186, 483, 572 | 767, 1,039, 1,092 | 62, 126, 407 | 99, 362, 984 | 407, 818 |
| New | 1,289 | 173, 162, 267 | 362, 610, 548 | 61, 110, 217 | 68, 193, 572 | 188, 466 |
| New, 5 GiB | 1,265 | 177, 392, 201 | 453, 431, 321 | 62, 106, 207 | 62, 132, 398 | 196, 253 |
| And [stable speed checks](slow-workers.md#fast-processors) | 1,234 | 196, 162, 171 | 374, 341, 263 | 59, 107, 180 | 63, 129, 341 | 171, 230 |

Only the first two rows were alternated. The others ran after 0.3.0 had stopped, which also left the kernel more memory for its cache. 0.3.0 had placed its second copies unevenly.

## A lost zone

The zone with the leader was cut off for 32 s. The client used only the two other coordinators.

| ms | Queries | Slowest, by seed | Healthy p50, p90, p99 | From 3 s on: p50, p90, p99 | Slowest write |
|---|--:|---|---|---|--:|
| 0.3.0 | 368 | 3,178, 2,968, 2,480 | 68, 136, 516 | 83, 318, 2,183 | 4,062 |
| New | 888 | 923, 1,029, 1,312 | 61, 113, 251 | 63, 171, 523 | 4,040 |

The writes include those that the client first sent to a worker of the lost zone.

We also cut one zone's workers off from the other workers only. Without ingest, the slowest of the queries took 571 ms, but about a third took 0.3 s for as long as the cut lasted: the coordinators see no fault, so drivers keep finding it again.
During ingest, the first query took 1.6 s, and **the third waited 20 s, until the cut ended**. By then the writers on each side had opened extents with both copies on their side, and its window included them. No worker could answer it.
That is the price of acknowledging writes on both sides, and we left it.

## Where the time goes

Means in ms, summed over a query's rounds, with 3.3 GiB. *Typical* is the tenth of the queries around the median. The [limit](where-the-time-goes.md#the-table) is counted as before.

| | Healthy: typical | Slowest 1% | Slow machine: typical | Slowest 1% | The same with 5 GiB and stable checks | Lost zone: slowest 1% |
|---|--:|--:|--:|--:|--:|--:|
| **Latency** | **61** | **356** | **69** | **704** | **464** | **907** |
| **Limit** | **26** | **103** | **28** | **83** | **64** | **185** |
| Client and HTTP | 4 | 7 | 3 | 4 | 8 | 4 |
| Coordinator: snapshot, byte counts and receipt | 11 | 11 | 12 | 117 | 127 | 73 |
| To the driver, and the driver outside the rounds | 5 | 13 | 4 | 2 | 35 | 8 |
| Rounds, until half of the workers had finished | 20 | 120 | 19 | 90 | 57 | 501 |
| From half to the last | 17 | 176 | 26 | 454 | 231 | 320 |
| Merging and sending up | 4 | 28 | 4 | 38 | 7 | 1 |
| The last worker: waiting for its request | 14 | 28 | 14 | 176 | 154 | 301 |
| Computing | 13 | 175 | 21 | 252 | 120 | 307 |
| On disk | 4 | 78 | 6 | 53 | 5 | 151 |
| MB read | 0.4 | 19 | 3 | 70 | 4 | 82 |

## The partner's cache

On one busy machine, four one-core workers with 2.5 x 10^7 records and 880 MiB each have the same ratio of data to memory. Each run had 600 queries on a RAM disk, with one worker killed; the answers were not checked.

| Change | Healthy p99, ms | Killed p99, ms | MB read per query |
|---|---|---|---|
| None | 89, 74 | 213, 245 | |
| Rare garbage collections, beyond the budget | 57, 61 | 134, 150 | |
| 2,500 MiB | 60, 68 | 79, 92 | |
| None, after the page cache got fewer pointers, and with small flat selections from here on | 62 | 169, 188 | 2.4, 2.4 |
| A page's bytes leave the cache once it is decoded | | 168, 205 | 2.4, 2.5 |
| Page indexes skip probation | | 189 | 2.4 |
| Probation takes a third or a half of the cache, not a tenth | | 166, 182 | 4.0, 5.3 |
| It takes a thirtieth or a hundredth | | 164, 131 | 2.2, 2.0 |
| 1,300 or 1,800 MiB | | 86, 92 | 0.8, 0.8 |

We guessed that the cache kept pages twice, and then that it admitted the other copy too slowly. **Both guesses were wrong: it is too small**, and no policy that we tried saved over a sixth of the reads.
The garbage collector was 30% of the partner's time in the slowest queries, and 17% with fewer pointers.

## What stands in the way

1. **The pages that rankings need from two copies exceed a cache of 2.4 GB.** The verification of a top-1,000 read 34 to 69 MB on a partner again and again, and computed for 5 to 10 times as long as the others. Half as much memory again removes that.
2. **The first seconds.** Each coordinator finds the slow machine by itself. Until then a query waits about 150 ms for its hedge, and over 100 ms in the coordinator, probably for the byte counts of the slow workers. In a fault of 40 s, those queries are the p99.
3. **A partner has two extents.** That alone leaves about 1.3 times, so the goal has no room for either of the above. [Dividing an extent](readers.md#dividing-an-extent-by-hours) did not pay.

Not measured: day files, three copies, and a killed or paused machine. Each worker built one day file in under 4 minutes, but never started its second, with 15 GB of a disk of 258 GB free. We did not confirm that the reserve for scratch files was the cause.
