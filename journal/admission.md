# Admitting a burst

## Problem

A burst of 40 analyst queries during ingest took 2.9 to 4.3 s on one machine, against a goal of 3 s. It was the main-job target furthest from
its goal, and four times its roofline: 40 queries of 21 ms. Each of three coordinators ran 8 queries at once.

In a system-wide profile of a burst, page faults took 22% of all CPU time, against 2% for the same queries one at a time. Every running query keeps its
count tables on every worker, and a worker grew by up to 132 MB. The query of median latency was hedged 53 times. Drivers were suspected along with leaves, so queries moved
to workers that first needed the whole view and 1,000 new connections, which put 20 KB per query on the coordinator's link.

## Options

Five bursts per run, 1,000 workers x 10^6 records during 1,000 batches/s. These runs were not checked, and each left about 1,000 more extents to the next.
[baseline-comparison.md](baseline-comparison.md) has alternated and checked runs of the first row against the last.

| Design | Burst p50, maximum (ms) | Mean coordinator bytes | Worker growth (MiB) | Acknowledgement p99 (ms) |
|---|---|--:|--:|--:|
| 8 per coordinator | 3,009, 4,797 | 22,498 | 79 | 620 |
| 4 | 1,908, 2,170 | 16,239 | 48 | 260 |
| 2 | 2,000, 2,633 | 13,444 | 35 | 155 |
| 1 | 2,143, 2,665 | 9,032 | 30 | 101 |
| 3 younger than 0.5 s and 8 in all; a suspected driver's share goes to the other drivers (kept), two runs | 1,618, 2,035; 1,781, 2,224 | 1,654; 7,959 | 39; 40 | 123; 141 |

One query per coordinator nearly saturates 32 cores, so a fixed limit of 2 to 4 would do for this workload. It was rejected because three sweeps of several
seconds would then block every short query on that coordinator. With the age rule, each three long queries delay a later one by at most 0.5 s, until 8 are running.

The last row has two changes. The limit explains its time, which lies near those of the rows for 4 and 2. The choice of driver explains its coordinator bytes, which are
below those of a limit of 1.

## Not built

- **One view delta for all queries of a burst.** I expected the repeated deltas to cause the 20 KB. They did not: with stable drivers the mean is as low as 1.7 KB, because
  the snapshots of a burst hardly differ.
- **A limit on concurrent scans in each worker.** It would not free the tables that queries keep between rounds, and a long scan would block short ones.
- **A new driver fetches its view from another driver.** It would spare the coordinator's link for three of the four first queries on a table, but not for the first. A view
  takes 5 to 8 bytes per extent after compression, mostly record counts and times, so 2,000 extents exceed 10 KB in any case.

## Cost classes and users

With eight slots for all queries, eight modes per group made a one-row count wait 28 s. The slots are now per cost class, and the queue is served by user.

| Option | Outcome |
|---|---|
| Order one queue by estimated cost | Not enough. The cheap query still waits for a slot, and slots are held for minutes. |
| Classify by records alone | Not enough. A mode of a skewed column and one per customer of a unique column read the same records. |
| Remember the shapes that once ran for 0.5 s, until one is quick | Built and removed. One slow moment marked a query of 13 ms as heavy, and its next run waited 10 s behind the heavy ones. It could not become quick without running. |
| **A shape is heavy only while one of its queries is running as heavy** | Kept. The same query then had a median of 22 to 25 ms beside the eight. |

The workers' side is in [core-sharing.md](core-sharing.md).

## Slots that follow the load

Three slots per coordinator cap small queries at nine per round-trip time, whatever the cluster can do.

| Option | Outcome |
|---|---|
| A budget of estimated CPU time per shape | Rejected without a trial. A shape's cost varies tenfold with its filter, and workers that share cores wait in the kernel, where no service time shows it. |
| Compare each query's time with the least of its shape | Rejected for the same variation. |
| Add a slot while a round's time, less its slowest leaf's CPU time, is under 25 ms | Built first, and replaced because among 1,000 workers some are always late. |
| **The same with the time at which half of the root's children had replied** | Kept. There are at most 24, which leaves the bounds on heavy queries as they were. |

A burst of 40 on 100 workers that share 4 cores took 0.92 to 1.07 s before and 1.04 to 1.20 s after, in five alternated pairs. With the slots fixed at three it took 0.88 and 1.04 s. It was not measured on separate machines.
On 125 workers the slots stayed at 3 or 4, and a similar loss came from [speed checks](slow-workers.md#checks-in-a-saturated-cluster).

## Overload

A queue of 264 made every answer of an overloading token seconds late. But a short queue for all would refuse clients that wait for their answers, and the PostgreSQL port has no retry.
Those never fill the queue unless they have 264 connections, so the short queue applies for a second after a refusal. The first 264 queries of an overload still wait long, and set the p99 of a short run.
The short queue first counted all classes together. Behind 34 waiting heavy queries, one burst then made 20 of 20 one-row counts fail with 429, since each refusal renewed the limit. Heavy queries are now counted apart.

The followers of a merged query first ran on their own when their leader was canceled or timed out. Of 60, 33 and 55 then reached a timeout of 20 s, where the merged query took under 4 s. One of them now leads the others.
A follower also reported `timeout` for damaged copies, which answer pings, because only its leader had tried them. It now takes the leader's evidence.

Least attained service starved long queries behind a flood of short ones, and each round of another token waited behind the flood's calls. Dashboards beside three analysts, on one-core workers and a busy machine, one run each:

| Workers, offered rate | Version | Goodput | Dashboards' p50, ms | Analysts' p99, ms | Alone |
|---|---|--:|--:|--:|--:|
| 8, 1,000 a second | Three slots, without day files | 181 | 4,003 | 5,645 | |
| | All changes | 202 | 320 | 495 | 171 |
| 8, 3,000 | All changes | 180 | 383 | 562 | 171 |
| 4, 3,000 | Slots, short queue, shares by service | 470 | 170 | 892 | 126 |
| | And the dominant token last (kept) | 275 | 281 | 402 | 122 |
| 4, 250 | Without that rule | 242 | 39 | 355 | 126 |
| | With it | 236 | 78 | 352 | 122 |

The last rule trades the flood's goodput for the others' latency: three analysts alone use two thirds of these cores. An equal share cannot keep them within 1.5 times their p99.
Demoting a token only while it is refused was rejected, because its capacity would then fall when it is overloaded, and keep it so. A share for every token was rejected too: a heavy query would get 1/500 beside 500 dashboards' tokens.

## Overload on workers with cores of their own

The setup is that of [dashboards.md](dashboards.md#the-steady-state). The first runs had the coordinators on the workers' cores by mistake, and are marked with \*.

### A saturated cluster suspected its workers

At 1,000 queries a second, one worker was 87% busy and the others 54 and 48%\*. A profile showed that it drove every query. In a saturated cluster the queue sits at one worker at a time, so
0.3% of the rounds hedged that one. Two reports within 3 s meant an avoidance, and any report a minute without driving. Within seconds, a worker was avoided for 16 s, its partners read cold copies,
and the drivers' cached results were on the wrong workers. All those times had been chosen for a few queries a second.

| Change | Outcome |
|---|---|
| 100 answers without a report clear a worker | No gain: the next report came sooner. |
| Ignore reports while many queries run | Not built. A slow disk would never be avoided beside dashboards. |
| **Reports count only while an eighth of the answers have one** | The workers were 67, 53 and 49% busy\*, and no avoidance exceeded 1 s without analysts. The goodput stayed within the noise. |
| **And a hedge's slack counts the coordinator's running queries,** not only the driver's | 113 and 114 hedges became 36 and 44, and a goodput of 260 and 246 became 381 and 383\*. |

The cost: beside 24 running queries, a slow worker is hedged after up to 0.9 s. Pings and speed checks find a dead or slow machine as before. A disk that delays fewer than an eighth of the queries is only hedged.

### The analysts

They waited 42 ms in the mean\* for slots that the dominant token held, and held for long because the workers serve it last. With slots of their own they wait 0 ms.

Half of the cores doubles every other token's time by construction. Alternated runs of 20 s at 1,200 queries a second; alone, the analysts' p99 was 114 and 174 ms:

| The dominant token's share | Goodput | Analysts' p99, ms | Analysts' queries |
|---|---|---|---|
| A half | 374, 375 | 230, 296 | 1,278, 1,176 |
| **A quarter** | 317, 411 | 183, 149 | 1,420, 1,629 |

The goodput hardly fell, because the analysts leave a quarter of the time idle anyway. A bare majority would now give one of two equal tokens a quarter, so dominance takes two thirds of the queries.

With the half, the goodput was 257, 326, 308 and 457 at 250, 400, 1,200 and 3,000 offered, one run each. The differences among the last three are the machine's.
The p99 of the answered queries stays near 3 s in such a run, because of the first 264 per coordinator. In the last tenth of the two overloads it was 0.5 and 0.6 s.
