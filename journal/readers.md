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
| The memory budget | A warm-up reserves memory as a query does. It repeats only queries of up to 1 s, and ends before an exchange. |
