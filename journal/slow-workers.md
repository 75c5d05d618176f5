# Finding a slow worker

## The problem

On 24 full-size workers, one machine that ran 2 ms out of every 40 took the p99 from 352 to 1,070 ms. Six of the eight slowest queries did not wait for its partners, but for the machine itself,
in the first 13 s: each coordinator needed three late tasks of each of its four workers before it avoided them for a second, and then tried them again with clients' queries.
After the fault, the avoidance lasted over 20 s longer, at a p99 of 468 to 912 ms. With one query a second, each coordinator's retry per minute would be 5% of all queries.

A late task is weak evidence, because its worker may only have more data or a cold cache. That is why the avoidance had to start so carefully.

## Options

| Option | Outcome |
|---|---|
| Avoid a worker at its first late task | Rejected earlier: among 1,000 workers some are always late, and their other copies are cold. |
| Compare the times of pings | Rejected. A throttled processor answers them at once, and a distant zone looks slow. |
| Repeat a query on the suspect | Rejected. It measures the cache too, and slows the whole cluster. |
| Workers time themselves, and report that in heartbeats | Not built. It costs every worker all the time, and needs the leader. |
| A fixed computation of 5 ms on each suspect | Failed. It often fitted between two stalls: the slow worker reported 4, 42 or 80 ms, was readmitted again and again, and 21 to 39 of 120 queries met it, against 19 without any check. |
| **The same for 15 ms, twice, against the median of three other workers** | Kept. |

The worker times the computation itself, outside the queries' scheduler, so neither its load nor its distance counts, and avoiding one worker cannot make its partners look slow.
A worker is a suspect after one hedge has overtaken it, or after it had the slowest leaf of two queries: no hedge overtakes a short task. A slow worker makes the others of its host suspects.

Six one-thread workers with 1.65 x 10^7 `cdn` records each, 120 queries of the production mix through three coordinators, 150 ms apart, on a machine with a load average of 15 to 50:

| | Queries that were hedged or waited for the slow worker |
|---|---|
| Without checks | 19, 19 |
| With them | 6, 8; one or two per coordinator, and then only hedges of other workers |

The first version repeated a check without a result ten times a second. A lone worker whose partner was down spent 7 to 11% of its CPU time on it, and an overloaded cluster would have too.
Such a check now counts as passed, a lone worker gets none, and being the slowest causes one a minute (`TestChecksThatFindNoSlowWorkerAreRare`). The table predates that.

The check does not use the disk or the link. Workers whose disks or links are slow keep the growing avoidance.

## Checks in a saturated cluster

Bursts of 40 analyst queries on one host were 15% slower than in 0.3.0. The adaptive slots were the first guess, but a log showed them at 3 or 4 throughout.
When the workers share saturated cores, a different one is late in every query, so a limit per worker bounds little. A run had about 100 to 300 computations, each of which delays a one-thread worker's tasks.

Now, once healthy workers have needed over 30 ms, new suspects are ignored for 20 times the excess, at most 3.4 s. Workers that are known to be slow are still checked.
The cost is that a machine which slows down during such a backoff is found that much later. Skipping the suspects of queries whose rounds waited long was not built: in a small cluster one slow machine can cause that wait.

125 workers on 4 cores that others also used, 125 batches per second, five bursts per run, four alternated runs whose answers were not checked:

| | Workers' CPU time, s | Burst p50, ms | Hedges |
|---|---|---|---|
| 0.3.0 | Not reported | 1,313, 1,477, 1,318, 1,240 | 24, 51, 34, 14 |
| Without the backoff | 27.1, 24.1, 23.3, 22.9 | 1,676, 1,552, 1,359, 1,332 | 144, 60, 81, 63 |
| With it | 21.2, 21.4, 21.7, 21.9 | 1,250, 1,311, 1,243, 1,445 | 42, 36, 46, 30 |
| No checks at all, and three slots; three earlier runs | 21.0, 20.9, 21.0 | 1,154, 1,204, 1,265 | 41, 23, 25 |

On 1,000 workers the checks were only 2.2% of a burst's CPU time, in one profile. [Warm-ups](warm-up-stall.md) also ran during those bursts.

Repeating the tests showed that two of the three references could be on the suspect's own slow machine, which let it pass; by calculation that is 1% of the checks among 40 workers. References now come from other hosts first.

## Fast processors

On [real machines](slow-machine-and-lost-zone.md), a slow machine was readmitted again and again. A build that logged each check showed why: the computation took 9 ms there, not 15, so the limit was 66 ms.
The throttled workers needed 41 to 334 ms, depending on how many stalls they met, and about one check in eight met only one. That pass ended the avoidance, and spared the worker the next check for 5 s. It is the failure of the 5 ms computation again.

| Option | Outcome |
|---|---|
| Twice the computation | Rejected by calculation. On older processors it would take 30 ms, which starts the backoff. |
| The worker repeats a computation that was stalled | Rejected. A saturated cluster would compute up to three times as much. |
| **One time clears a worker only within half the limit; otherwise the mean of two decides** | Kept. A worker that was slow, and recovers only to three times the usual time, stays avoided. |

With it the p99 under the fault was 374, 341 and 263 ms, against 453, 431 and 321 before. Those runs were not alternated, and the healthy p99 fell by as much, so only the test shows the gain.

## Interactions

A check only orders the copies, so it meets no retry, retraction, cutoff, pin, late record, new column, backup or full disk.

| With | What happens | Test |
|---|---|---|
| Overload | The references are slow too, so nobody is avoided. A check has at most 32 suspects, and one that passes gets no other for 5 s | `TestOverloadAndOrdinaryDifferencesMakeNoWorkerSlow` |
| A paused worker | It is slow after about a second, before the catalog marks it down | `TestPausedSuspectIsSlow` |
| A coordinator that is cut off | Its references do not answer, so it finds no further worker slow | |
| A wrong result | The worker ranks last, and still serves the extents that have no other copy | |
