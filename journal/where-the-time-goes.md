# Where the time goes

## Questions that one machine cannot answer

1. Does the second copy now remove the tail that slow machines cause? On one machine all workers have the same processor and share a disk.
2. What does a round cost between real machines, and which part of that is the engine's? Loopback has no round trip.
3. Do answers and acknowledgements stay right through a zone outage with the leader, a slow machine, a power loss and skewed clocks, with workers of full size?
4. What do the slowest 1% of the production mix wait for on 1,000 workers? The [last run](production-size.md) inferred that from the name of each round's slowest leaf.

The first three need about 24 workers in three zones. The fourth needs the full size, because the tail of a round grows with the number of machines.

A [later run](slow-machine-and-lost-zone.md) repeats the first question and the zone outage beside release 0.3.0, and [another](tail-on-separate-machines.md) the fourth, with a warm second copy and duplicate tasks.

## The result

**P1 is missed: p50 155 ms and p99 617 ms**, against a goal of 250 ms. Release 0.3.0 had 105 and 500 ms on other machines, and with day summaries; the two were not alternated.
The workers mostly wait for each other. In the slowest 1%, half of them have finished after 98 ms of rounds and 90% after 161 ms, but the last after 637 ms.
Had every round ended with its 90th percentile, p50 would have been 77 ms and p99 287 ms.

## Setup

Commit 29749aa8, dataset `cdn`, 10^11 records in two copies. 250 virtual machines in three zones (AMD EPYC family 26, 4 cores, 16 GiB) run four workers each, with `--threads 1 --memory 3400MiB`.
Three coordinators have 2 cores and `--bandwidth 1Gbit`. Traffic crosses tunnels that use the machines' own cores. The build had [switches for experiments](#what-was-tried-on-the-1000-workers), which were unset elsewhere.
Everything is **one run**. The check found all 5,166 recorded answers right, and no query or write failed. One further run of bursts was interrupted by our own timeout; it is neither checked nor reported.

The day is stored as **hourly segments**, as the current day always is. Day files were not measured here: the disks had no room for their scratch files.

```sh
shardstat bench --server "$URLS" --workload cdn --shards 1000 --records 100000000 --seed 6200 --skip-compaction-wait \
  --ingest-rate 1000 --ingest-batch-rows 1200 --queries production --count 1000 --query-seed 31 --profile --record healthy.rec
```

The load took 387 s on the median machine and 692 s on the slowest. 180 queries with other seeds warmed the caches, and had a p99 of 3.8 s. Batches were acknowledged in 22 ms at p50 and 65 ms at p99.

**The machines share their hosts.** During the mix, the hypervisor took 8% of the time that the median machine wanted to run (`steal` in `/proc/stat`), but over 35% on a tenth of them, and up to 67%.

## The table

Means in ms, summed over a query's rounds. *Typical* is the 101 queries around the median. The slowest 1% are eight top-1,000 and two rankings by bytes.
[The manual](../docs/benchmarks.md#where-the-time-goes) defines the rows.

| | Typical | Slowest 1% | Top-1,000, mean of 40 others | Nothing matches |
|---|--:|--:|--:|--:|
| **Latency** | **155.5** | **777.4** | **397.6** | **48.4** |
| **Limit** | **25** | **81** | **46** | **12** |
| Client and HTTP | 3.9 | 5.2 | 7.1 | 2.6 |
| Coordinator: snapshot, plan, result and receipt | 19.5 | 63.7 | 49.8 | 18.2 |
| To the driver and back | 4.1 | 5.3 | 7.2 | 3.4 |
| Driver outside the rounds | 2.7 | 7.3 | 10.0 | 1.0 |
| Rounds, until half of the workers had finished | 24.8 | 97.8 | 58.3 | 6.3 |
| From half to 90% | 16.0 | 62.7 | 37.2 | 2.6 |
| **From 90% to the last: the long tail** | **75.9** | **476.5** | **194.9** | **12.5** |
| Then merging | 1.4 | 10.1 | 14.5 | 0.0 |
| Then sending to the driver | 7.2 | 48.7 | 18.7 | 1.9 |

The **limit** is the network's least round trip of 2 ms, times four (HTTP, snapshot, driver, receipt) plus two for each round, plus the mean time for which the first 90% of the workers computed.
It assumes equal machines and warm caches. It takes today's scans as given, so [faster ones](filtered-rankings.md) would lower it. Over all 1,000 queries it has a p99 of 67 ms, so we are 6 times above it at the median and 9 times at p99.

| Each phase, ms from its start | Queries | Half | 90% | Last | Round ends |
|---|--:|--:|--:|--:|--:|
| Typical, round 1 | 101 | 17 | 27 | 79 | 84 |
| Typical, round 2 | 86 | 9 | 15 | 41 | 44 |
| Typical, round 3 | 13 | 6 | 8 | 24 | 26 |
| Slowest 1%, round 1 | 10 | 54 | 87 | 300 | 312 |
| Slowest 1%, round 2 | 10 | 41 | 69 | 324 | 370 |
| Slowest 1%, round 3 | 1 | 29 | 43 | 131 | 137 |

| A worker's time, ms | Typical: up to the 90% | Typical: the last worker | Slowest 1%: up to the 90% | Slowest 1%: the last worker |
|---|--:|--:|--:|--:|
| Waiting for the request | 10.3 (25%) | 34.7 | 16.7 (10%) | 145.0 |
| Computing | 8.8 (22%) | 42.3 | 65.0 (41%) | 372.0 |
| On disk | 1.9 (5%) | 21.7 | 10.1 (6%) | 96.4 |
| Waiting for a core, memory or a lock | 0.4 (1%) | 2.7 | 1.0 (1%) | 11.7 |
| Sending the reply | 3.2 (8%) | 15.2 | 3.9 (2%) | 11.9 |
| Done, and waiting for the others | 16.1 (40%) | | 63.7 (40%) | |
| MB read from files | 0.2 | 2.6 | 4.3 | 83.3 |

Over the whole run, the median machine was busy for 15% of the time, ingest included.

## Why the last were last

| Share of the long tail, by what the last worker lost the most time on | All queries | Slowest 1% |
|---|--:|--:|
| The network, or a process that did not run | 26% | 5% |
| Descheduled while it computed | 14% | 2% |
| More CPU time per record | 17% | 56% |
| The disk | 22% | 7% |
| It was a hedge, and so started late | 21% | 30% |

- **Slower machines** make the typical tail. A machine's part of the tail correlates with its stolen time (0.70), and the ten with the most tail had 40 to 67% stolen. The last run could not explain its slow machines.
  They are many: 194 of 250 machines were last at least once, and the worst 25 have only 58% of the tail. Avoiding a few cannot remove it.
- **A cold second copy** makes the slowest 1%. In 75% of their tail, the last worker was a hedge, had a partner's records beside its own, or read over 30 MB. It then also decodes what the first copy has cached:
  the verification of one top-1,000 took 20 ms of CPU time on the mean worker, and 385 ms on such a partner. Two copies are 4.4 GB, and the cache has 2.4 GB.
- **More work** is no cause otherwise: the shards are equal. There was **no fault**.

So the answer to question 1 is **no**. Without any hedge of late workers, the same queries took 199 ms on average, against 192 and 188 ms.

## What a round costs

To separate the engine from the network, a small program sent 200 bytes through the same tree over bare TCP, and did nothing else.

| Median, ms | Bare TCP: one echo | Bare TCP: the tree | An empty round of the engine |
|---|--:|--:|--:|
| 24 workers | 3.2 | 8.4 | 6.7, nine minutes earlier |
| 1,000 workers | 3.1 | 33; the fastest 18 | 23 nine minutes earlier; a mean of 50 right afterwards, during ingest |

The answer to question 2 is that the engine's part is too small to see. Half of the 1,000 workers have answered after 6.3 ms, and a leaf's whole process uses 0.4 ms. The rest is the slowest of 1,000 wake-ups.
In profiles of 31 workers during the mix, `rpc` and `collective` with all merges were 6% of the CPU time. **Our guess that 20 ms against a limit of 4 was the engine's overhead was wrong**, so we did not tune that code further.

The coordinator's 18 ms are the larger fixed cost that the engine controls. They include two Raft commits in sequence, for the snapshot and the receipt, and took 15 ms with 24 workers too.

## What was tried on the 1,000 workers

Each row is one run of the same 181 queries, in this order and without ingest. The queries had run before, so the second copies were warmer than for new ones. Hedges of a leaf wait for a factor times its siblings' time, plus a slack: 1.5 and 20 ms.

| Change | Mean ms | p50 | p90 | p99 | Mean of top-1,000 | Hedges per query |
|---|--:|--:|--:|--:|--:|--:|
| None | 192 | 158 | 325 | 631 | 444 | 7 |
| Never avoid a late worker | 184 | 147 | 316 | 706 | 462 | 6 |
| No hedges of late workers | 199 | 171 | 324 | 735 | 548 | 0 |
| Never avoid; always the tree of two levels | 172 | 154 | 297 | 525 | 322 | 9 |
| Avoid only within the query; two levels; slack 8 ms | 157 | 134 | 262 | 505 | 360 | 14 |
| Two levels; slack 8 ms | 167 | 146 | 278 | 517 | 358 | 12 |
| Avoid only within the query; two levels; slack 3 ms, factor 1.2 | 161 | 142 | 258 | 498 | 365 | 34 |
| Never avoid; two levels; slack 3 ms, factor 1.2 | 177 | 160 | 286 | 501 | 335 | 45 |
| None | 188 | 162 | 335 | 554 | 445 | 6 |

The delays of subtrees were shortened in proportion. Two levels with a slack of 8 ms looked 12% better, so we ran that on 824 **new** queries during ingest. The coordinator measured p50 167 and p99 795 ms, against 151 and 612 before,
and top-1,000 463 against 431 at the median. The searches for every customer had just replaced much of the caches, and more time was stolen, so this does not refute the change. It does not confirm it either, and the shorter slack is not in the product.
The tree of four levels was chosen as if links had 100 Mbit/s; on fast links it adds two more chances to meet a stalled machine in each direction. The depth [now follows the link rate](tree-depth-and-lost-reports.md).

One change came from the small run, and is in all the figures above. After a hedge had won, the next round merged the late worker's extents into the partner's own task, so both scans started again.
A query now keeps its tasks (`TestRoundAfterAHedgeRepeatsTheTasksThatFinished`). It halves the later rounds: with one of four workers stalled in every query (2.5 x 10^7 records each, 100 to 120 queries per run, alternated, answers not checked), they took 4.9, 5.8 and 6.8 ms instead of 10.9, 11.7 and 14.3.
It had a cost that we missed: the partner of a dead worker then swept two tasks, each with its own buffers, and a near-uniform mode took 87 to 99 MB instead of 54 to 72.
A memory test failed, and we first blamed the huge pages, wrongly. Rounds of buckets now merge the tasks again, which takes 59 to 73 MB.

## More load, and faults

| 1,000 workers | Result | Where the time goes |
|---|---|---|
| Five bursts of 40; goal 1.5 s | **2.5 s** at the median, 2.6 s at most | The typical query waits 662 ms for admission. In its rounds, 90% of the workers finish after 105 ms and the last after 734 ms, mostly waiting for their core. |
| Open loop, 14 queries/s | p50 0.3 s, p90 0.7 s | |
| Open loop, 64 queries/s for 6 s | **23 answers/s**; p50 5.3 s, none refused | 4.2 s in the queue. The slowest machines set the throughput. |
| Mode per customer; goal 2 s | **9.0, 5.5 s** | The first run read 373 MB per worker in its verification. Half of the workers need 1.8 s in all. |
| Top-3 per customer | **8.1, 6.2 s** | Half need 1.7 s, 90% 2.4 s, and the last 6.1 s. |
| p95 per customer | **3.9, 2.9, 2.8 s** | Half need 0.5 s, 90% 0.7 s, and the last 2.7 s. |

The faults followed each other within one run during ingest. The client's own machine was slow by then, and added 114 ms on average, so these are the coordinator's times. The samples are too small for a p99.

| 1,000 workers | Queries | p50 ms | p90 | Slowest |
|---|--:|--:|--:|--:|
| Healthy | 115 | 178 | 304 | 838 |
| One machine runs for 2 ms out of every 40 (F2) | 118 | 159 | 334 | 680 |
| The zone with the leader is cut off for 30 s (F1) | 45 | 364 | 1,133 | **3,586** |

One slow machine disappears among the others. F1 is missed by one query over 3 s, and by a p90 of 3.7 times the healthy one: the survivors read two days each, half of it cold. The slowest write took 4.4 s.

After the partition had healed, the tunnels between two machines and about a dozen others stayed broken. Queries through the tree were answered in about a second, but **exchanges took up to 13.6 s**.
An exchange uses every pair of a column, and hedges only after seconds ([partly fixed since](tree-depth-and-lost-reports.md#blocked-links-in-an-exchange)). The open loops ran in that state too. The answer check, whose checkers all send to each other, stalled until we left those two machines out.

## 24 workers in three zones

Commit 3906b181, on six machines of an older type without AVX-512. Each run had ingest, and all 2,054 answers and every snapshot's acknowledged batches were right (question 3).
The percentiles leave out the flat selections, which are up to 40 times larger per worker than on 1,000.

| Condition | Queries | p50 ms | p90 | p99 | Slowest | Slowest write |
|---|--:|--:|--:|--:|--:|--:|
| Healthy | 386 | 68 | 125 | 352 | 622 | 0.1 s |
| One machine 20 times slower | 157 | 125 | 414 | 1,070 | 2,233 | 0.3 s |
| The leader's clock 3 hours ahead, and one machine's 26 hours behind; right after the slow machine | 176 | 76 | 166 | 468 | 912 | 0.1 s |
| One machine loses power, and then all coordinators | 102 | 132 | 437 | 1,488 | 15,208 | 1.6 s |
| The zone with the leader is cut off | 184 | 85 | 215 | 1,242 | 4,563 | 2.9 s |

The power loss dropped the unsynced writes of the coordinators and of one of that machine's workers. The query of 15 s was [a bug in the client](bugs/client-waited-for-a-restarted-server.md), since fixed.

The load took 398 to 460 s. One day file was built, in at most 312 CPU s; four builds side by side took about 1 GB of disk each at their peak. All others failed, again and again, because the limit on scratch files was
stricter than the one that admits a build. That is fixed too. No month was run here, since one of these disks holds no more days than the development machine.

## What stands in the way

1. **The slowest of 1,000 shared machines, twice per query.** Bare TCP needs 33 ms for the tree, and the last worker computes for five times as long as the mean. No tuning of hedges that we tried gained over 18%.
   On these machines the tail goes away only if a late task can move at little cost. Dedicated cores should have far less of it, which we could not measure.
2. **The second copy is cold**, so moving a task costs 5 to 19 times its usual CPU time. Either the caches hold both copies (8 GiB per worker), or what rankings need from a copy becomes small enough to stay decoded.
3. **Even without a tail the goal is just missed:** 287 ms at p99 if rounds ended at 90%, and 220 ms if they ended at half. Top-1,000 spends 50 ms in the coordinator, [mostly to count bytes](tree-depth-and-lost-reports.md), and 33 ms on its way up the tree.
