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

## Interactions

A check only orders the copies, so it meets no retry, retraction, cutoff, pin, late record, new column, backup or full disk.

| With | What happens | Test |
|---|---|---|
| Overload | The references are slow too, so nobody is avoided. A check has at most 32 suspects, and one that passes gets no other for 5 s | `TestOverloadAndOrdinaryDifferencesMakeNoWorkerSlow` |
| A paused worker | It is slow after about a second, before the catalog marks it down | `TestPausedSuspectIsSlow` |
| A coordinator that is cut off | Its references do not answer, so it finds no further worker slow | |
| A wrong result | The worker ranks last, and still serves the extents that have no other copy | |
