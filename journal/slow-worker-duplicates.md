# Duplicates on avoided workers

## The problem

On 25 busy machines with 100 workers, 365 of 400 queries avoided one or two workers. The tasks that had taken over their extents were 48% of the time from 90% to the last task; two earlier runs had 24 and 31%, and one that rarely avoided any had 3%.
Their two workers computed for 36 ms where the mean was 7.6: twice the records, on machines that stalled too. No [duplicate](duplicate-tasks.md) covered them, because one of its calls would have gone to the avoided worker.

That run does not show what avoidance cost: its 35 queries with all 100 tasks took 184 ms, and the others 165. In another run it was 171 against 195. The replay separates the two.

## Options

```sh
go test ./internal/query/collective -run ReplayStalls -v -replay.queries 25 -replay.seed 7 -replay.task 20ms -replay.busy-share 0.15 -replay.avoided 15
```

About a fifth of the machines then lose over half of their time, and 15 of their workers are avoided. Mean ms, one run each:

| Design | Seed 1 | Seed 7 |
|---|--:|--:|
| Nobody is avoided | 250 | 263 |
| Avoided workers get no duplicates | 337 | 384 |
| A: the merged task gets a duplicate at once, on the avoided worker and on the next copy of its other extent | 241 | 270 |
| B: the next copy waits for the avoided worker's reply, unless that has answered the previous duplicate | 258 | 272 |
| **C: as A, but after 8 rounds without a win only every 16th** | **251** | **260** |

On new seeds, C took 257 ms instead of 315. With 9 ms tasks and the replay's usual machines it took 107 instead of 109: the gain needs pairs of slow machines.

Leaving the task with the avoided worker was not built. A paused worker would cost a hedge whenever the duplicate is refused, and rounds with and without duplicates would have different tasks, and repeat the scans.

## A worker that is 20 times slower

Four pinned workers with 10^8 records and 3,400 MiB, on a machine with a load average of 14 to 150. About 180 queries per run, without flat rankings; each pair is before / after:

| Design | Mean ms | MB read per query |
|---|---|---|
| A, beside test runs | 60 / 136, 85 / 104, 107 / 68 | 6.1 / 8.8, 6.9 / 10.5, 9.6 / 12.8 |
| B | 41 / 50, 52 / 57, 67 / 66, 49 / 50, 71 / 79, 66 / 70 | Mean 7.8 / 8.1 |
| C | 45 / 43, 51 / 57, 64 / 49, 66 / 65 | 6.0 / 7.4, 8.2 / 9.1, 7.6 / 8.9, 7.9 / 8.4 |

**We assumed that a losing duplicate is free, and A read 40% more,** presumably because the next copy's cache then holds two extents. B was slower in five of six runs, for a reason that we did not find. C sends few duplicates to such a worker, and still reads 14% more.
Its p99, the second slowest query, was 135 / 166, 230 / 454, 650 / 441 and 612 / 444 ms, which is noise. Its flat rankings took 365 / 681, 445 / 467, 440 / 457 and 141 / 133.

## Priority inversions

A tester suspected both from the code. Tests reproduce the first in the scheduler; neither was seen on a cluster.

| Cause | Fix | Test |
|---|---|---|
| `scan.RunParallel` ignores a cancellation, so a canceled duplicate kept its memory for as long as queries wanted every core. | It is promoted 250 ms after the cancellation. At once, every loser would compete with the next round. | `TestCanceledDuplicateEndsWhileAQueryWantsEveryCore` |
| A duplicate could wait for an idle core while it held the worker's `Spiller` lock. | The lock refuses it, and the task stays with its worker. | `TestSpeculativeJobGetsTheSpillerLockOnlyAfterItsPromotion` |

## Interactions

Those of [duplicate tasks](duplicate-tasks.md) apply. Assignments, hedges and rounds without duplicates are unchanged, and a worker that is down gets nothing.
`TestDuplicateOnAFaultyAvoidedWorkerDelaysNoRound` pauses, crashes and slows the avoided worker.

## What stands in the way

- Two slow copies still take the time of the faster way. If the partner ran the avoided worker's extent first, and left its own to the next copy, it would need one task's time instead of two.
- With three copies, a merged task has a duplicate without avoided workers, which still starts only at twice the usual time.
