# Which copy a query reads

## The problem

Every extent was read from its first copy. When a worker failed or slowed down, one partner did twice the work with an empty cache, and every round waited for it.
The month mix then had 1.6 to 3.4 times its healthy p99.

## Options

| Option | Outcome |
|---|---|
| Choose the reader by a hash of the extent | Rejected by calculation. A worker gets each of 60 copies with a chance of a half, so the busiest of 1,000 reads 42 days of a month, and a healthy cluster is 1.4 times slower. |
| Choose the least loaded copy per query | Rejected. Both copies would cache every page. |
| **The copies take turns by day** | Kept. All workers change together, so the loads are equal in every window. The newest day stays with its first copy, which also keeps single-day tables independent of the date. |
| **Level the loads of a failed worker's partners along the copysets** | Kept, from 15% above the usual load. It is computed once per query, and only without workers that are down or were late three times: a change between rounds would discard the scans that workers keep for the next round. |
| Divide today's extent by batch ranges | Not built. The catalog has record counts only for whole extents, so a parent could not check a part of one. A cut also defeats the precomputed lists of the segment that it falls into, and a sealed day is fast only as a whole. |
| Divide a day's extent by hours | Built and removed; see [below](#dividing-an-extent-by-hours). |
| Hedge only the unfinished extents of a task | Not built. A task computes one partial result over all its days, which advance together, so none finishes early. With turns, a hedge is already divided among two or more workers. |
| Keep a fixed set of pages of the other copies cached | Rejected. Which pages are hot depends on the queries and on the file format. |
| **Repeat a few queries on the other copies, in the background** | Kept. It costs about 1% of the workers' time per coordinator. |
| Test a slow worker's recovery with a repeated query instead of a client's | Not built. The repetition would slow the concurrent queries about as much as the hedge slows that one. |

## Each change's gain

The busiest of 1,000 workers after one failure, in days, from `TestLoadOfFailedWorkersIsSpread` and by calculation:

| Window | First copies | Turns | Turns and leveling |
|---|--:|--:|--:|
| 30 days, two copies | 60 | 45 | 36 |
| 30 days, three copies | 60 | | 34 |
| 7 days, two copies | 14 | 11 | 9 |
| 1 day | 2 | 2 | 2 |

The plan adds 1 ms to a query on 30,000 extents, and 2 ms with a failed worker.

Real processes: 6 one-thread workers with 10^7 records each over 35 days and 512 MiB, on a RAM disk, with day summaries and before day files. Each run has 600 queries of the month mix, all checked.
The machine's load average was 20 to 95 on 32 cores, and the p99 is the seventh slowest query, so single runs differ by half. p99 in ms:

| Code | Healthy | Killed | Paused | 20 times slower |
|---|---|---|---|---|
| First copies | 196, 216, 288, 161, 214 | 474, 454, 453 | 494, 570 | 540, 496 |
| Turns | | 243, 262, 417 | | |
| Turns, leveling from 15% above the mean, warm-ups | 170, 224, 322, 156, 199 | 228, 305, 351 | 249, 309 | 336, 362 |
| The same from 5% above the mean, as kept | 216, 272, 237 | 389, 269, 310 | 398, 347, 405 | 363, 374, 332 |
| Three copies | 317, 336 | 239, 288 | 322, 294 | 308, 359 |

The turns give most of the gain. Leveling cannot be told from the noise on six workers, where the floor is 1.2 and the turns alone give 1.5; it matters in the calculation for large clusters.
What remains for a paused or slow worker is mostly the queries that find it: each coordinator tries it again after 0.25, 1, 4 and 16 s, and these runs last 20 s.

Warm-ups, on one `cdn` day of 2.5 x 10^7 records on each of 4 workers, after 3,000 queries of the production mix, in three alternated runs:

| After a worker is killed | Without | With |
|---|---|---|
| MB read by the next 270 queries | 524, 547, 480 | 193, 150, 208 |
| ms of the next 10 queries together | 514, 572, 484 | 445, 345, 375 |
| p99 in ms; healthy, it is 60 to 102 | 226, 202, 219 | 235, 211, 172 |

On a RAM disk the reads are cheap, so the p99 does not change. It stays at 2 to 4 times the healthy one, because one worker reads two whole extents.

Queries of over 1 s were at first not repeated, and so could time out on the other copy. They now have a slot of their own, with a pause of 100 times the warm-up's own duration.
One slot for both would have let a query of 10 s suspend the others' warm-ups for 17 minutes. This was tested only on the virtual clock.

## The limit for one failed worker

The busiest worker's records, relative to a healthy cluster. With whole extents, N extents on N - 1 workers give one worker two, whatever the layout.

| Copies; scatter width | 30 days | One day, whole extents | One day, divided among the partners | One day, passed on along a chain of 4 |
|---|--:|--:|--:|--:|
| 2; 1 (mutual pairs) | 2 | 2 | 2 | 2 |
| 2; 2 (the default) | 1.2 | 2 | 1.5 | 1.25 |
| 2; 4 | 1.25 or less | 2 | 1.25, if a day is written as four extents | 1.25 |
| 3; 6 (the default) | 1.13 | 2 | 1.17 to 1.5 | 1.25 or less |

So 1.35 is within reach for a month, and for a day only if an extent can be divided at a cost in proportion to its records. Where a partner's time goes, for the production mix without flat keys
on 7 one-thread workers with 1.45 x 10^7 `cdn` records each, in 21 segments and without day files, and a page cache that holds one extent but not two (`--memory 480MiB`; one run, on a busy machine):

| Part of the mean query | CPU ms | The least |
|---|--:|---|
| A healthy worker | 4.4 | |
| The partner, in all | 22.4 | 8.8 for two extents |
| Marking by the garbage collector, whose heap is at its limit | 5.8 | 0 |
| Allocations and page faults | about 3 | 0 |
| Reading and checking 2 MB of missed pages | 2.5 | 0.5 at 4 GB/s |
| Scans, with the decoding of those pages | about 11 | 8.8 |

On real machines with 10^8 records per worker, partners took 3 to 4 times as long as the median leaf, with 50 to 250 MB of misses per round. **The cache, not the records, is most of the miss.**

## Dividing an extent by hours

A slice of an extent was its batches plus a range of the time column. The leaf narrowed the query's window to it, counted all records of the batches, and named the range in the coverage digest.
That needs no count from the catalog, works on day files, and left every algorithm unchanged, except that a task with all records could no longer finalize its own report.
A failed worker's partner passed three quarters of its own day on, the next worker a half, and the next a quarter. 107 divided queries of nine kinds equalled the naive computation.

It did not pay. The factors are the busiest worker's CPU time against the same queries on the healthy cluster, after a kill. Each is one run at a load average of 25 to 90.

| Data, queries | Whole extents | Divided | All workers' CPU time, whole; divided |
|---|--:|--:|--:|
| Day files, both days cached; the 10 heaviest of 600 | 1.62 | 1.48; 1.42 with a chain of 3 | 0.98; 1.13 |
| The same; the next 20 | 1.55 | 1.48; 1.52 | 1.01; 1.14 |
| 4 segments per extent, both days cached; the heaviest 3% | 1.44 | 1.48 | |
| 21 segments, one day cached; the heaviest 10%, first and second pass | 3.1, 3.5 | 3.3, 3.8 | 1.5; 2.8 to 3.2 |
| The same, with cuts that do not follow the window, so that each worker needs only 1.25 days | | 3.2, 3.8 | 1.5; 2.6 |

- **Two extents do not cost twice as much** while they are cached. They share their leading keys, and the rounds' other roles do not double.
- **Half of the hours cost far more than half.** On a day file, half of a top-1,000's window cost 0.54 to 1.5 times the whole in most cases, because the key cells are not sorted by time and their bounds are the whole day's. Flat keys cost 0.4 to 0.8.
- **Every member of the chain becomes cold.** Four workers then miss their caches instead of one, and a round waits for the worst.

What would reach the goal on one day is a cache that holds two days, or cheaper misses. With both days cached, the heaviest queries' latency rose by 1.17 to 1.33 times.

`bench/targets.sh F2` ran to its end with 6 workers of 10^7 records, 400 queries per set, and two and three copies. No answer was wrong and no query failed, but at a load average of 55 to 190
the p99 under a fault was 0.3 to 4.2 times the healthy one, which says nothing about the goal.

## Wrong guesses

- **Turns never cost anything.** If the second copies of one day are uneven, as in a small zone or after reboots, whole extents cannot be leveled, and a one-day query would take twice as long. The plan then uses the first copies.
- **Every listed copy can be a reader.** The catalog also lists a copy that is still being fetched. The manifest now says so.
- **A hedge of the busy partner is harmless.** It sent the failed worker's extents back to that worker, and the others to a cold copy for nothing. Never hedging it was wrong too: a paused worker then cost 0.9 s if its partner was merely avoided. The hedge now waits for the second delay.

## Interactions

The choice only orders the replicas of a part. Every copy is still tried, and the coverage check is unchanged, so retries, late requests, retractions, the cutoff, pins and `ADD COLUMN` are not affected.

| With | What happens |
|---|---|
| A late record | The turn follows the extent's newest time, which a late record does not change. |
| A repair | An incomplete copy is never the reader, and is not warmed (`TestRandomReaderPlansKeepEveryCopyAndAvoidUnusableOnes`). |
| A drop, a purge or a restore | A warm-up holds no lease. It may fail, and its outcome is ignored. |
| A stopped second copy | A warm-up never reads an extent's reader, so it cannot warm a benchmark's cold worker (`TestWarmupReadsEachOtherCopyOnceAndNoReader`). |
| The memory budget | A warm-up reserves memory as a query does. It ends after 10 s, or before an exchange. |
| A full disk | A warm-up that gets no scratch file fails once, and makes no worker a suspect (`TestWarmupOnAFullDiskIsNotRetriedAndAffectsNoQuery`). |
