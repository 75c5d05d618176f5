# Warm-ups stalled a host with many workers

## Problem

With 1,000 workers on one idle machine of 32 cores and 1,000 batches per second, every run had one stall of queries and writes that 0.3.0 did not have. The medians were equal. Three alternated runs, in ms:

| | Slowest query, 0.3.0 | With the stall | Acknowledgement p99, 0.3.0 | With the stall |
|---|---|---|---|---|
| Analyst mix | 138 to 185 | 410, 991, 1,302 | 39 to 49 | 316, 674, 1,069 |
| Top-1,000 | 600 to 800 | 1,600 to 2,300 | 140 to 180 | 1,500 to 1,900 |

## Cause

The search ran on a machine with a load average of 100 to 500, so it relied on `perf` samples of the whole cluster and on a build that logged each warm-up and speed check.

| Suspect | Measurement, over one run of top-1,000 queries | |
|---|---|---|
| Planning of copysets or repairs under the state's lock | No control loop of the leader had 30 ms of CPU time in any 250 ms. | No |
| The Raft path | At most 64 ms of CPU time per 250 ms in delivering entries, on three coordinators. | No |
| Speed checks | At most 35 per second, which is about one core. | No |
| **[Warm-ups](readers.md)** | All three coordinators started one within 26 ms, and those took 1.3 to 2.4 s. The query beside them took 3.1 s. | Yes |

A warm-up has the priority of background work, but only in each worker's own scheduler. The kernel sees 1,000 runnable processes, and each step of a write waits behind them.
The warm-ups also read cold copies, and coordinators that start together start their warm-ups together.

## Options

| Option | Outcome |
|---|---|
| Give each coordinator a random phase | Rejected. One cold query on every worker still saturates the host, and three times as often. |
| Delay each leaf of a warm-up at random | Rejected by calculation. Parents ping the children that they wait for, which costs about an empty query every 250 ms. |
| Warm a few workers at a time, in every cluster | Rejected. Each query waits for its slowest worker, so on separate machines the interference would move from 3% of the queries to most of them. |
| No warm-ups with `--shared-core` | Rejected. Local clusters of every size would lose them, and other crowded hosts would keep the stall. |
| **At most 16 workers per host, drawn at random** | Kept. Nothing changes with up to 16 workers per host. |

The cost: on a host with N > 16 workers, each is warmed N / 16 times less often. Hosts are told apart by the workers' addresses, so containers with addresses of their own count as separate hosts.

## Gain

The workers' CPU time for three top-1,000 queries and the next 14 s, without ingest (`bench --queries top-1000,idle --count 3 --warmups 0 --idle-duration 14s`), fell from 84 and 96 s to 59 and 66 s, in two alternated pairs.
The second pair includes the [backoff of speed checks](slow-workers.md#checks-in-a-saturated-cluster). The idle set alone misleads: it had 41.6 s in one run before the change, and 4.2 s in the other, whose queries lasted beyond the start of the warm-ups.

On the idle machine, three alternated runs of the same commands show that the stall is gone. All answers were right.

| ms | 0e844d7 | ee928c02 |
|---|---|---|
| Analyst mix: p50 | 52, 52, 51 | 52, 54, 52 |
| Its slowest query | 196, 150, 121 | 143, 150, 122 |
| Its acknowledgements, p99 | 39, 41, 37 | 37, 33, 35 |
| Top-1,000: the slowest of 20 | 705, 604, 584 | 801, 556, 702 |
| A burst of 40, median | 1,487, 1,610, 1,591 | 1,672, 1,619, 1,661 |

Bursts remain about 4% slower, and their median query sends 8 to 15% more bytes. We did not find out why.

`TestWarmupRunsOnAtMost16WorkersOfAHostAndReachesAllInTime` counts the scans of each warm-up by host, at 16 workers and above.

A warm-up returns no rows and leaves no cached result, so its sample cannot change an answer. Its other interactions are in [readers.md](readers.md).
