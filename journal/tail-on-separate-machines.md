# The tail on separate machines

## Questions that one machine cannot answer

1. Is the tail gone once the second copy is warm and late tasks also run there? The replay draws its stalls from a model, and the workers of one machine share a processor, a disk and the kernel's cache.
2. Which is better on real machines: no duplicates, duplicates of late tasks, or of all? What do they cost in bytes and in reads of the first copy?
3. What is the p99 of the production mix on 1,000 workers, and what do its slowest 1% wait for?

A tail needs enough machines that some are stalled in most rounds. Six had almost none, and a tenth of all machines stall often, so the first two questions take 25 machines. The third needs the full size.

## The answers

1. **No: the tail is halved, not gone.** On the same 1,000 workers, the p99 fell from 1,316 to 688 ms and the median from 341 to 184. The wait from 90% of the workers to the last is still half of the typical query and two thirds of the slowest.
2. Duplicates of late tasks shorten the mean query by 16%. Duplicates of all tasks gain no more, and read twice as much.
3. **P1 is missed by a factor of 2.8.** The slowest 1% are flat rankings, top-1,000 and rankings by bytes, and wait for machines that compute six times slower than the mean.

**These hosts were far busier than those of [the last run](where-the-time-goes.md),** whose p99 was 617 ms. The hypervisor took 33% of the time that the median machine wanted to run, instead of 8%, and over 56% on a tenth of them.
So compare 688 with 1,316, not with 617. We do not know what the new code gives on the earlier hosts.

*Old* is `12794094`, which is release 0.4.0 with its bug fixes. Each machine (AMD EPYC, 4 cores, 16 GiB) runs four workers with `--threads 1 --memory 3400MiB`, each with 10^8 `cdn` records in hourly segments and a second copy.
The commands are those of the last run, with `SHARDSTAT_DAY_FILE_RECORDS=0`. Every run follows a restart and 180 queries with other seeds, and runs during ingest. No query or write failed, and **all 5,940 and 2,518 answers were right**.

## 100 workers

Seed 8200. The client limited a flat selection to 10^5 pairs per worker, as on 1,000. The segments were written before the [new optional sections](working-set.md) existed. Runs are in their order; those with one seed have the same queries.

| Code | Duplicates | Seed, queries | Stolen, median machine | Mean ms | p50 | p90 | p99 |
|---|---|---|--:|--:|--:|--:|--:|
| `b58a06cb` | late | 1, 500 | 36% | 212 | 183 | 338 | 637 |
| Old | | 1, 500 | 40% | 239 | 207 | 396 | 603 |
| `b58a06cb` | off | 1, 500 | 33% | 193 | 165 | 315 | 661 |
| `b58a06cb` | all | 1, 500 | 20% | 143 | 123 | 223 | 538 |
| Old | | 4, 400 | 35% | 206 | 182 | 345 | 543 |
| `5a63d8e3`, and [fewer keys to verify](merge-critical-path.md#fewer-keys-to-verify) | late | 4, 400 | 29% | 186 | 152 | 335 | 675 |
| `afe2a59d`, which preloads | late | 4, 400 | not recorded | 167 | 144 | 266 | 524 |

**The p99 did not improve here,** and the hosts' load moved the results more than the code did: the best row has the least stolen time. So we drew the mode for each query within one run of 900, where all three meet the same stalls and share the caches.

| Duplicates | Queries | Mean ms | p50 | p90 | p99 | Last task of a round, ms | Median KB | MB read |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Off | 280 | 226 | 188 | 381 | 789 | 87 | 243 | 59 |
| **Late** | 308 | 190 | 160 | 330 | 693 | 73 | 317 | 73 |
| All | 312 | 188 | 164 | 322 | 548 | 72 | 395 | 145 |

Each p99 is the third or fourth slowest query. The run showed four things that one machine had hidden, and each led to a change before the full size:

| Finding | Change | Its gain on these machines |
|---|---|---|
| The disk was a third of the tail, although a worker read 0.4 MB per query. A trace put 46% of the read time in the searches of dictionaries for a filter's bounds. | [Preloading](preloading.md) | A worker waits 1 ms per query for files instead of 5, and the last one 10 instead of 41 |
| A top-1,000 verified up to 2,700 keys. | [A better estimate of the bound](merge-critical-path.md#fewer-keys-to-verify) | 28% fewer bytes in that round |
| Flat rankings became 8 of the 12 slowest queries. | [Roles in an exchange](exchange-roles.md) | Not measured by itself |
| Two workers that had taken over an avoided worker's extent made half of the tail. | [Duplicates on avoided workers](slow-worker-duplicates.md) | Not measured by itself |

## 1,000 workers

Seed 8300, query seed 41. **One run each**, the new code (`01a6497e`) first. Old ran on the same files, and reached its time limit after 758 of the same queries; on those, the new code has a p50 of 174 and a p99 of 637 ms.
The median machine lost 33% and 32% of its time, and the worst tenth over 56% and 67%, which favours the new code. It was busy for 17% and 12% of the run.
The load took 339 to 983 s per machine. It met [a stall of the backfill](bugs/backfill-stalled-behind-merges.md), so we restarted about 50 workers, and the day has 1,125 extents.

Means in ms, summed over a query's rounds; overlapping rounds count twice. The rows and the limit are [defined as before](where-the-time-goes.md#the-table).

| | Old: typical | Slowest 1% | New: typical | Slowest 1% |
|---|--:|--:|--:|--:|
| **Latency** | **340.9** | **1,786.6** | **184.6** | **910.7** |
| **Limit** | **29** | **119** | **27** | **89** |
| Client and HTTP | 4.6 | 5.7 | 7.1 | 7.2 |
| Coordinator: snapshot, plan, result and receipt | 34.1 | 92.5 | 11.5 | 50.5 |
| To the driver and back | 6.7 | 5.6 | 6.2 | 22.1 |
| Driver outside the rounds | 4.7 | 11.4 | 3.5 | 8.0 |
| Rounds, until half of the workers had finished | 39.1 | 171.8 | 31.0 | 134.3 |
| From half to 90% | 58.1 | 266.0 | 26.0 | 133.9 |
| **From 90% to the last: the long tail** | **177.0** | **1,251.1** | **90.3** | **610.6** |
| Then merging | 1.7 | 10.3 | 1.4 | 21.1 |
| Then sending to the driver | 14.7 | 22.5 | 7.7 | 55.0 |

The limit has a p99 of 80 ms, so we are 7 times above it at the median and 9 times at p99.

| New: each phase, ms from its start | Queries | Half | 90% | Last | Round ends |
|---|--:|--:|--:|--:|--:|
| Typical, round 1 | 101 | 20 | 37 | 96 | 100 |
| Typical, round 2 | 91 | 11 | 20 | 51 | 55 |
| Typical, round 3 | 18 | 7 | 13 | 31 | 35 |
| Slowest 1%, round 1 | 10 | 55 | 111 | 352 | 363 |
| Slowest 1%, round 2 | 10 | 63 | 126 | 402 | 451 |
| Slowest 1%, round 3 | 4 | 23 | 45 | 205 | 241 |

| New: a worker's time, ms | Typical: up to the 90% | Typical: the last | Slowest 1%: up to the 90% | Slowest 1%: the last | Old, slowest 1%: the last |
|---|--:|--:|--:|--:|--:|
| Waiting for the request | 13.8 (24%) | 52.8 | 42.0 (16%) | 251.6 | 359.6 |
| Computing | 10.8 (19%) | 58.0 | 69.0 (26%) | 433.5 | 788.5 |
| On disk | 0.9 (2%) | 11.0 | 11.1 (4%) | 77.5 | 477.5 |
| Waiting for a core, memory or a lock | 0.4 (1%) | 3.6 | 1.6 (1%) | 38.8 | 27.2 |
| Sending the reply | 5.3 (9%) | 21.8 | 11.5 (4%) | 77.4 | 36.1 |
| Done, and waiting for the others | 25.8 (45%) | | 133.1 (50%) | | |
| MB read from files | 0.5 | 1.2 | 7.7 | 17.0 | 78.1 |

| Share of the long tail, by what the last worker lost the most time on | Old | New | New, slowest 1% |
|---|--:|--:|--:|
| It was a duplicate or a hedge, and so started late | 20% | 45% | 41% |
| The network, or a process that did not run | 21% | 24% | 19% |
| Descheduled while it computed | 12% | 16% | 23% |
| More CPU time per record | 18% | 11% | 14% |
| The disk | 27% | 3% | 3% |

| Mean ms | Count | Mode | Percentile | Top-100 | Top-100 by bytes | Top-1,000 | Flat |
|---|--:|--:|--:|--:|--:|--:|--:|
| Old | 199 | 287 | 360 | 400 | 654 | 820 | 917 |
| New | 91 | 156 | 203 | 216 | 311 | 428 | 560 |

**Costs.** A tree round has 280 duplicates. The median query sends 2.6 MB instead of 2.3, and the largest 0.011% of the raw size instead of 0.005%. A flat ranking reads 7.7 MB per worker instead of 2.
The largest worker peaked at 3,307 of its 3,400 MiB, and the median at 3,135. Batches were acknowledged in 33 ms at p50 with both, and in 173 against 144 ms at p99.
Five bursts of 40, which get no duplicates, took 3.8 s at the median against 4.6, but the slowest 7.8 s against 6.3.

## Small workers

Release 0.4.0 against `2cadb307`, three alternated runs on an idle machine with 32 cores, during ingest and with checked answers. These workers share their cores, and so have no duplicates.

| ms | 0.4.0: p50 | p99 | New: p50 | p99 |
|---|---|---|---|---|
| The production mix, 24 workers with 2 x 10^6 records | 14.8, 14.6, 13.3 | 68, 69, 64 | 13.8, 14.0, 12.0 | 66, 69, 54 |
| The analyst mix, 200 workers with 3 x 10^5 records | 20.8, 20.2, 19.1 | 60, 56, 48 | 19.5, 18.5, 18.0 | 59, 53, 51 |

The second found [a stall at the start of preloading](bugs/preloading-stalled-workers-that-share-cores.md). The month, `wide` and the dashboards were not measured again on the final code.

## What stands in the way

1. **The last worker is slow although its task had a duplicate, or was one.** In the slowest 1%, it needs four times the CPU time of the mean worker, and six times the elapsed time. We infer that both copies of some extent are on slow machines in nearly every round; we did not record the losers' times.
   A count, which computes for 3 ms, takes 91. Only a third copy, or placement that knows the machines, gives such a task another machine.
2. **Even without a tail the goal is missed on these hosts.** Had every round ended with its 90th percentile, the p99 without flat rankings would be 320 ms, and 268 ms had it ended at half.
   The heaviest rankings compute for 60 to 150 ms on the mean worker: size filters, long windows of a busy customer, and keys that no query has verified yet.
3. **The exchange of a flat ranking** crosses four levels, and takes 350 to 700 ms in the slowest. In 7 of 32 flat rankings it ran twice. All had an open window of under 25 minutes, and the first exchange had 95% of the second's bytes,
   so a few tasks declined it. The [fix for such windows](exchange-roles.md) therefore missed a cause, which we have not found; the workers with extra, small extents are the suspects.

## Wrong guesses

- **That a warm second copy and duplicates would remove the tail.** They removed the disk from it. The copy's machine is as likely to stall as the first.
- **That bytes read measure a cold cache.** All work on the cache had used RAM disks. On real ones the number of dependent reads mattered, and it was highest for the smallest sections.
- **That alternating whole runs compares two versions.** On shared hosts, three minutes apart is too far. Only the choice per query separated the modes, and the two versions could not be mixed that way.
