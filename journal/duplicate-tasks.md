# Duplicate tasks

## The problem

On [1,000 workers](where-the-time-goes.md) the typical query spends 76 of 155 ms between the 90th percentile of the workers and the last, while the machines are idle for 85% of the time.
[Hedges](hedging.md) start too late to help: after 1.5 times the time of seven eighths of the siblings, 20 ms, and a request to the driver. They must, because each competes with the partner's own task.

A duplicate runs only on an idle core, so it can start early and needs no budget. **Nothing here has run on separate machines yet**: the gains come from a replay, and the costs from processes on one busy machine.

## The replay

`TestReplayStalls` runs 1,000 real nodes of package `collective`, each with its real scheduler, in virtual time. It is a test only because `synctest` needs one.

```sh
go test ./internal/query/collective -run ReplayStalls -v -replay.queries 60 -replay.seed 7 -replay.task 9ms -replay.mode late
```

Each core stalls for its machine's share of the time: 8% at the median, over 35% on a tenth, and up to 67%. Stalls are lognormal with a mean of 3 ms, and a task also needs that share more CPU time.
A round trip takes 2 to 3 ms, a message 50 and 30 µs of the two cores, and a new connection two round trips. 30% of the tasks wait 3 ms for a read, on average.
The second round has 0.4 of the first one's work, and a copy that missed the first round repeats it. The length of a stall is a guess, fitted to this table:

| Half, 90%, last and end of a round, ms | Measured | Replay with hedges only |
|---|---|---|
| Empty round | 6, 9, 21, 23; bare TCP ends at 33 | 6, 10, 26, 29 |
| Typical query, round 1 (7 ms; other copy 5x) | 17, 27, 79, 84 | 16, 30, 79, 84 |
| Round 2 | 9, 15, 41, 44 | 11, 20, 53, 59 |
| Slowest 1%, round 1 (35 ms; other copy 10x) | 54, 87, 300, 312 | 50, 94, 261, 273 |
| Round 2 | 41, 69, 324, 370 | 25, 44, 128, 141 |

The last row misses, since a top-1,000's second round is as heavy as its first. The replay has no zones, no coordinator and no page cache.

## Options

Mean ms of two rounds and the collection of byte counts, if the other copy costs 1.2 times as much. These rows are from a prototype, on seed 1, before the replay had handshakes; runs differ by about 3 ms.

| Design | 2 ms tasks | 9 ms | 35 ms | Messages | CPU ms per worker, 9 ms |
|---|--:|--:|--:|--:|--:|
| Hedges only | 104 | 161 | 422 | 4,000 | 14.8 |
| Duplicates after 1.25 times the siblings' median | 74 | 126 | 310 | 5,300 | 16.8 |
| And at once for a task whose duplicate won the round before; removed | 74 | 123 | 308 | 5,300 | 16.8 |
| And aggregators that are rarely late | 69 | 107 | 289 | 5,300 | 17.0 |
| **And at once for a worker that is usually late** | **69** | **102** | **270** | **5,400** | **17.3** |
| Tied requests: every task on both copies | 63 | 100 | 270 | 9,900 | 23.6 |
| Two aggregators per row too, without a collection | 58 | 101 | 268 | 19,800 | 25.4 |

**Tied requests gain little, because a duplicate cannot start before its worker's own task ends.** That is about when half of the siblings have finished, so waiting for them loses one round trip and saves three quarters of the duplicates.
Factors from 1 to 1.25 gave the same times within 6 ms on two other seeds, and 1.5 was 3 to 8% slower. `SHARDSTAT_DUPLICATE_TASKS=tied` keeps the other design.

The final code, on a seed that was not used for tuning, and has more pairs of slow machines. 60 queries each; mean and, in brackets, the second slowest:

| Condition | Hedges only | Late tasks | Tied |
|---|--:|--:|--:|
| 2 ms tasks | 104 (128) | 67 (89) | 60 (78) |
| 9 ms | 163 (199) | 116 (136) | 118 (138) |
| 35 ms | 438 (522) | 352 (487) | 352 (424) |
| 9 ms; the other copy costs 2 times as much | 161 | 130 | |
| 9 ms; 5 times | 164 | 152 | |
| 9 ms; it repeats only 0.3 of the first round | 161 | 113 | |
| 9 ms; each machine's steal changes every three queries | 154 | 121 | |
| 9 ms; three copies | | 118 | |
| 9 ms; half of the driver's time is stolen | | 127 | |

The last row lacks the driver's own merges. A coordinator therefore takes the role from a worker that duplicates have overtaken in three answers in a row.

### What was not kept

| Option | Outcome |
|---|---|
| Two aggregators per row | At most 3% beyond the choice of aggregators for 9 and 35 ms, and 5 to 11 ms for 2 ms. With heavier tails (`-replay.sigma 1.3`) it gave 79 and 140 ms instead of 99 and 154, but the loser's byte count is then lost in every query. Collecting it took 27 ms, which is more than the gain. |
| A second aggregator only for late rows | 0 to 6 ms, with the same collection. The driver cannot tell a stalled aggregator from a late leaf. |
| A second duplicate on the third copy | Nothing: it starts after the first would have ended. |
| The loser keeps computing, so that it has the state for the next round | 1%. |
| Heads, verifiers and relays of an exchange on workers that are rarely late | 245 ms instead of 259. |

### Exchanges

**Our first version made flat rankings slower.** A worker that is overtaken in the first round has no scan, and the exchange then waited while it repeated that: 259 ms against 234 with hedges only (12 ms tasks, 32 x 10 verifiers, 12 queries).
With duplicates of the exchange's leaves it took 178 ms, and 212 if the other copy costs four times as much. Both runs also moved the roles, and had a quarter more messages.
On four real workers those duplicates lost, and slices of 32 to 79 ms took 113 to 170. So only exchanges of 64 tasks or more have them. On 64 real processes that shared seven cores, with the limit on bytes removed, five such exchanges gave right answers; their gain is unmeasured.

## What it costs on real processes

Six workers, each pinned to a core, with 1.7 x 10^7 `cdn` records and memory for both copies. The machine had a load average of 35 to 70, and no worker stalls, so duplicates can only cost. Three alternated runs, without flat rankings in the latencies:

| | Off | Late tasks | Tied |
|---|---|---|---|
| Mean ms of the production mix, first version | 10.1, 11.9, 9.8 | 11.7, 9.9, 10.9 | 11.9, 12.2, 13.9 |
| The duplicate yields its thread | | 10.6, 9.0, 10.0 | 10.9, 10.3, 11.3 |
| Three other seeds | 10.4, 10.6, 10.0 | 10.3, 10.5, 10.0 | |
| Burst of 40, ms | 245, 231, 233 | 246, 244, 235 | |
| Goodput at 500 offered queries/s | 139, 145, 153 | 150, 151, 147 | |
| Dashboards with 24 clients, queries/s | 518, 453, 534 | 546, 503, 552 | |
| Six clients, queries/s, first version | 151, 167, 163 | 152, 154, 148 | |
| The parent also counts its own queries | 152, 153, 157 | 159, 158, 147 | |
| Three clients, one per coordinator | 144, 140, 140 | **141, 138, 129** | |

**We assumed that the lowest priority costs nothing, and it cost 9%.** The scheduler does not know the thread that reads the network, and the kernel let that thread wait for a duplicate's time slice. A duplicate now calls `sched_yield` every 125 µs.

With 10^8 records and 3,400 MiB, where the cache holds only one copy, two runs took 18.6 and 22.7 ms instead of 18.5 and 21.4, and read 1.1 and 2.7 MB per query instead of 0.5 and 1.8. Their memory grew by 541 and 573 MB instead of 528 and 531.
Their flat rankings of about a second took 3 to 9% longer, which is within the noise.

A near-uniform mode on four workers with 2 x 10^7 records took 940, 894 and 883 ms instead of 957, 935 and 820, and 39 to 42 MB instead of 40 to 49.

100 workers that share seven cores have no duplicates by default. With them, a mode took 10.4, 9.3 and 8.9 ms instead of 7.8, 10.5 and 8.4.

## One faulty worker

The six workers again, with one seed per run, and from the fault's start on. p99 in ms, which is the sixth slowest of about 530 queries:

| | Off | Late tasks | Relative to healthy, late tasks | Mean of the first 30 queries: off; late tasks |
|---|---|---|---|---|
| Healthy | 42, 44, 40 | 44, 42, 35 | | 11; 11 |
| 20 times slower | 69, 66, 53 | 64, 58, 49 | 1.45, 1.38, 1.40 | 28; 24 |
| Paused | 72, 66, 55 | 71, 55, 42 | 1.61, 1.31, 1.20 | 29; 22 |
| Killed | 64, 53, 42 | 59, 53, 49 | 1.34, 1.26, 1.40 | 21; 21 |

**The goal of 1.35 is missed in five of nine runs, and on full-size workers.** There a slow worker gave 192 and 213 ms against 77 and 123, as without duplicates.
After a second the worker is avoided, and its partner has two extents and a cold cache. Duplicates change neither.

On 16 workers, each driver's first query that meets a paused aggregator still needs a hedge. It then waited three times for that worker's byte counts, 160 ms in all, and now once: those queries took 96 to 227 ms instead of 207 to 239.
A paused driver costs about 350 ms, as before. Several silent workers still cost the collection a second.

## Interactions

A duplicate is one more call of a pure function, whose coverage the parent checks. It stores nothing, so it meets no retraction, cutoff, old snapshot, late record, changed column or restore.
The simulation gives each worker process one of the three modes.

| With | What happens | Test |
|---|---|---|
| A retry or a hedge of the task | It joins the duplicate, which then gets a query's priority. | `TestHedgePromotesADuplicateThatGetsNoIdleCore` |
| Both results, lost or repeated messages, three copies | The first complete result counts. | `TestRacingDuplicatesCountOnceAndReleaseTheirMemory` |
| A repair's incomplete copy, a crash, a full disk | The duplicate fails, and nobody is suspected. | `TestFailedDuplicateLeavesTheTaskToItsWorker` has the first two |
| The memory budget | A duplicate reserves as a job of its own, and is refused above a quarter of the limit. No round after a failed one has any. | The same test has the refusal |
| Load, long or unequal tasks | No duplicate starts. A usually late worker's does start in a long round, and waits for an idle core. | `TestRoundsWithoutIdleCapacityOrLateTasksHaveNoDuplicates` |
| Byte counts | The caller counts the request and the cancellation. It reports the answer to the cancellation [in advance](byte-counts.md). | `TestReportedBytesIncludeTheAnswersToCanceledDuplicates` |
| The limit of 1% | Only rounds below 1/4,000 of the raw size have duplicates. | `TestDuplicatesAreReportedAndNeedARawSizeFarAboveTheirBytes` |
| Zones | Each duplicate crosses between zones, and a quarter to a third of the replay's tasks have one. Between distant zones it mostly loses. | Not measured |

## What stands in the way

1. **Pairs of slow machines.** One task in a hundred has both copies on the slowest tenth, and those now end the round. Only placement could separate them.
2. **The partner has one core.** A task that moves ends after twice the usual time at best, which also bounds the case of a faulty worker.
3. **The other copy must be warm.** At five times the cost, the gain is 7% instead of 29%.
