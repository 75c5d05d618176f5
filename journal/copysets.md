# Copysets, three copies, repair by risk and rebalancing

## Problem

- A writer chose its partner anew for each extent, and ranked load above history. One rolling reboot took 30 workers from 23 pairs to 47, and nothing moved the
  copies back. After a year, ten failures among 1,000 workers had a 16% chance of making every monthly query fail. The number of copies was a constant.
- New workers took no load until old data expired.
- One query a second cut the repair of a last copy to half its rate, and a long zone outage grew the survivors' data by half, whatever their disks.

The timings predate the day files, and are from one shared 32-core machine at load averages of 7 to 40.

## Layouts

`bench/targets.sh F3` plays 365 days of 1,000 workers in three zones against `PlaceExtent`, `ShouldSeal` and `PlanRepair`: a rolling reboot each month, 2% of the
disks lost, and one zone outage. It evaluates the day with the most distinct sets, with 4 million trials. Load is that of the busiest survivor if each extent's reads
are divided evenly among its copies. The other layouts replace only the table of copysets, so the same code moves their copies.

| Copies | Layout | Scatter width | Sets | A month is unreadable with 10 down | Load after one failure |
|---|---|--:|--:|--:|--:|
| 2 | mutual pairs | 1 | 500 | 4.5% | 2.00x |
| 2 | **one partner** | 2 | 1,000 | 8.7% | 1.50x |
| 2 | one partner, no moves back | 4 | 2,000 | 16.7% | 1.50x |
| 2 | two partners on alternate days | 4 | 2,000 | 16.7% | 1.26x |
| 3 | disjoint triples | 2 | 334 | 0.023% | 1.50x |
| 3 | the next two workers of a ring | 4 | 1,000 | 0.071% | 1.33x |
| 3 | **two partners that share no other copyset** | 6 | 1,000 | 0.073% | 1.17x |
| 3 | the same, no moves back | 22 | 5,469 | 0.395% | 1.17x |

The goals were 9% and 0.1%. With two copies only 1,047 pairs fit, so a width of 4 is out, and so is any scheme that leaves substitutes in place.
Fixed partners alone gain nothing: the whole gain comes from moving back.

The plan was to choose between widths of 2 and 4 for three copies too. That was the wrong question: the risk follows the number of sets, not the width. One set per
writer gives 1,000 sets however they overlap, so the least overlap is free. Two partitions into triples would give 667 sets and 1.25x, but each writer would
alternate between two sets, and a single day would be uneven. They were not built.

The pair is a prefix of the triple. So `SET (replicas = 3)` adds one copy to each extent, `SET (replicas = 2)` deletes one, and nothing else moves.

In the simulation, repairs and moves copy 5.3% as much as ingest in every layout. That is the replacement of the last two days during each reboot, which the
simulation assumes to outlast the 15 s; the moves back are too few to show. On 30 real workers, a rolling reboot during ingest went from 30 pairs to 31, counted 4 s after the last return.

Not simulated: replacing a dead worker under a new name. Its extents stay on about 15 substitutes until they expire or a rebalance runs. At 20 a year that adds about 25 pairs, or 0.2 points.

## Recorded, not computed

A function of the worker list would need no state, but a removal in a cluster of two zones breaks the alternation, and any repair of that cascades. So the copysets
are recorded, and a plan starts from them: keep what the zones still allow, fill the gaps with the least used workers, even out the use, and then swap away repeated pairs.
A join or a removal changes at most 8 of 300. A plan for 1,000 new workers takes 40 ms.

Each extent also records its copyset. Otherwise a join, which changes a few copysets, would start to move 60 days of data unasked.

What went wrong:

- The first version planned from the recorded copysets only. Workers that joined and wrote before the next record all closed the ring through worker 0, which got 300 copies of 600.
  A plan now starts from the last plan, and ties go to the worker with fewer copies.
- A zone with a single worker makes repeated pairs unavoidable, and the search for swaps took 1.5 s under the catalog's lock. It now gives up after 16 attempts per worker: 0.3 s.

## When a substitute's extent is sealed

| Option | Why not, or why |
|---|---|
| At the daily seal | On the day of a rolling reboot, all 1,000 extra pairs exist at once, and whole days move |
| Whenever the partner looks healthy | If only the writer cannot reach it, the writer gets a new extent and a new failure every 5 s |
| **Once after each return of the partner** | It cannot loop. It waits one step of 5 s, so that the writer's pings have seen the return too |

A missing zone or third copy is a loss of safety, so those are still sealed whenever a target is available.

## Rebalancing

A rebalance changes only the copysets of extents, in the log. Repair does the rest, so there is no second mover and no state that a crash could lose.
The order that chooses the copies to keep also decides whether a move is worthwhile, so no move undoes another.

| Planner | Why not, or why |
|---|---|
| Move from the fullest worker to the emptiest | It would put old days on the new workers, which then empty again, and recent windows gain nothing |
| Keep an extent unless its workers exceed the mean by a tolerance | With one new worker among 100, no old one exceeds it, and the new one gets nothing |
| **Newest day first; each extent takes the copyset with the lowest load plus a cost per new copy** | Every recent window is even. By the triangle inequality, a second run moves nothing |

The first two were rejected by reasoning. Each table is balanced by itself.

The first version weighed extents by their raw sizes, on the guess that one table compresses alike everywhere. That held until only the larger extents of a dataset got day files:
the disks then ended at 0.92 to 1.15 of the mean. The leader now asks the workers for the stored sizes before it plans, and the same dataset ends at 0.99 to 1.01.

| Planned: workers, 20 to 90 days | Copied; the minimum | Loads, relative to the mean | The newer half |
|---|--:|--:|--:|
| 8 + 4 | 40%; 33% | 0.99 to 1.01 | 0.97 to 1.05 |
| 99 + 1 | 2.4%; 1% | 0.98 to 1.01 | 0.98 to 1.01 |
| 120 + 60, three copies | 35%; 33% | 0.98 to 1.02 | 0.98 to 1.03 |
| 1,000 + 500, writers up to 2x apart; 6 s, outside the lock | 38%; 33% | 0.98 to 1.03 | |

| `bench/targets.sh F5`: 4 + 2 one-core workers | 4 workers | 6 workers | Rebalanced | Cores in use at the end |
|---|--:|--:|--:|--:|
| Windows of a month, 40 clients, queries/s | 48 | 45 | 68 | 4.9 |
| Production mix, 40 clients | 198 | 215 | 206 | 3.1 |
| Production mix on `cdn`, 8 clients | 205 | 233 | 235 | 3.1 |

The production mix does not gain, because the workers were never its limit here: a query takes 15 ms of CPU time, and the coordinators admit nine at once.
During the moves its p99 was 460 ms against 367 ms with 40 clients, and 110 ms against 129 ms with 8. The disks ended within 1.5% and 2.3% of the mean.
Two later runs with day files and half the records gained 1.55x and 1.42x on months, and 1.73x and 1.56x on the production mix. At their load averages of 50 to 60, six workers
varied by up to 1.5x even before the rebalance, so they do not establish those gains.

The workers' CPU time depends far less on the machine's load, and shows a limit of the product. The same setup with 12 clients, at load averages of 150 to 180:

| Share of the busiest worker in the CPU time of all | 4 workers | 6, rebalanced | Gain at equal total |
|---|--:|--:|--:|
| Windows of a month, 500 queries | 30% | 19% | 1.6x |
| Production mix, 500 and 3,000 queries | 26% | 20% | 1.28x |

A third of the production mix reads the newest day. That has one extent per shard, each [read from one copy](readers.md), so four of the six workers serve it whatever the placement.
The busiest worker then has at least 1/3 x 1/4 + 2/3 x 1/6 of the work, which bounds the gain at 1.29x, below the goal. The total also rose, from 13.0 to 14.4 ms per query, so about 1.15x is to be expected.
More needs shards for the new workers, which divide the next day into six extents, or reads of the newest day from both copies, which doubles its share of the caches. Neither was measured.

## The repair of a last copy

A wiped disk of 456 MB, 1 Gbit/s, workers with one thread. Idle, the repair ran at 116 MB/s. Under 8 clients in a closed loop, in three alternated runs:

| Throttle | MB/s | p99 of the queries meanwhile |
|---|--:|--:|
| Pausing, as all repairs did | 18 to 22 | 141 to 168 ms |
| **No pauses, at most 10 ms of queue on the link** | 72 to 78 | 214 to 229 ms |
| 25 ms | 75 to 79 | 245 to 275 ms |
| 50 ms | 79 to 84 | 266 to 358 ms |

With 10 ms it ran at 116 MB/s under one query a second, and 110 MB/s under ten. Under saturation it misses the goal of 70% by a few points. A longer queue buys little, which suggests that the
target's only thread is the limit; that was not profiled. Two other suspects were tried at load averages of 170 to 210, on 443 MB that took 4.5 s without queries. Saturated, three alternated runs took 9.2 to 11.0 s;
8.0 to 12.2 s without the pauses in the verification of a downloaded file; and 9.0 to 9.9 s with 40 ms of queue as well, which raised the queries' p99 from 288 to 342 ms to 384 to 442 ms. Neither gain exceeds the noise, so neither was kept.

Moves, drains and the third copy still pause, because they are not urgent and can be far larger.

## Stopping at 80%

The share is of the worker's own files plus the free space. The file system's own figure would stop all repairs on a disk that other programs share, as the one of these runs was: 80% used.

The catalog estimates a copy from the cluster's mean compression ratio, and a heartbeat can be 2 s old. Both errors could overfill a disk, so a target gets several copies at a time
only if they would fit uncompressed, together with those of the last four plans. A copy that must wait for that is not sent elsewhere, because it would have to move again.
A fetched copy also grows later, when its day file arrives. At first the repaired segments that await one counted twice. Now the derived parts of day files count as free space,
because a worker [builds none beyond the limit, and removes them for a repair](day-file-lifecycle.md#builds).
With six workers on disks two thirds full and one zone killed, the fullest disk ended at 79%, 13 extents waited, and no write failed.

Waiting extents are examined again each second. With 60,000 extents a plan took 100 to 126 ms under the lock. It takes 31 to 35 ms now that a member of the copyset needs no search, and the
searches of one plan are bounded; 7 ms when nothing waits. The two changes were not measured apart.

## Interactions

| With | What happens | Test |
|---|---|---|
| A retry, or a request that is an hour late | `ALTER TABLE` and `rebalance` have request IDs and times like other commands. A repeated rebalance moves nothing | `TestRebalanceEvensAllDaysAndRecentOnesWithFewMoves` |
| A change of the count | It seals the open extents, and voids the openings and removals that were planned for the old count | `TestChangeOfTheCountVoidsWhatWasPlannedForTheOldOne` |
| A retraction, the cutoff, a pin or an old snapshot | A move changes no batch, and every snapshot reads today's replicas. Extents that are about to be deleted are not rebalanced | the history checker's `rebalance` |
| A late record | An extent counts for the day of its newest record | `TestScarceSpaceGoesToTheFewestCopiesAndThenTheNewestRecords` |
| `ADD COLUMN`, a drop and a reused name | The count belongs to the table's ID. A table of rejects takes that of its table, and keeps the higher one when a name is reused | `TestCountSurvivesOtherChangesOfTheTableAndExtendsToItsRejects` |
| A repair | It comes before all moves, on the leader and on the target. A move whose source fails stops pausing | `TestNewestRecordsAreFetchedFirstAndALastCopyWaitsForNoMove` |
| A backup and a restore | The count is in the table's record. A restore fetches two copies and leaves the third to repair, so it also works on two workers | `TestRestoreDrainAndRebalanceFollowTheNumberOfCopies` |
| A crash at any step | At worst a copy too many. The request ends with the plan's last command | `TestScenarioRebalanceSurvivesAPowerLossAndALostDiskAtAnyStep`, `TestRebalanceEndsUnderAnotherLeader` |
| Two lost disks | Three copies survive them, unless only two workers were usable, which the status shows | `TestScenarioThreeCopiesSurviveAnyTwoLostDisks`, `wipe-two-workers` |
| A full disk | It gets no copy but can give some up. A plan counts no space that its own moves free, so two workers never wait for each other | `TestRebalanceAvoidsUnusableWorkersAndFillsNoDisk` |
| The memory budget | A move is a repair. A target can run four urgent fetches beside four that were running | |
| Data of earlier releases | It has no copyset, and stays until a rebalance. New copysets prefer the workers that already share extents | `test/compatibility` |
