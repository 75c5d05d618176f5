# 10^11 records on 1,000 workers

## Problem

Every production figure had been extrapolated from at most 32 workers of full size, or from 1,000 small ones. This is the run at the real size, and what its slowest queries wait for.
[A later run](where-the-time-goes.md) measured what this one infers.

## Setup

Commit b96ac23, dataset `cdn`, seed 8817. 250 virtual machines (AMD EPYC, 4 cores, 16 GiB) run four workers each, with `--threads 1 --memory 3400MiB`. Three coordinators have 2 cores and
`--bandwidth 1Gbit`. Traffic crosses tunnels that use the machines' own cores, with a round trip of at least 2 ms. The machines differ: the answer check's fastest did 3.3 times the work of its slowest.
[docs/benchmarks.md](../docs/benchmarks.md) has the commands. Everything below is **one run**, with one day stored.

| Step | Took |
|---|---|
| Load of 10^11 records, two copies, generator included | 686 s; the fastest machine 235 s, the median 477 s |
| Restart, which seals the extents, and the day summaries | 79 s at the median. Two machines had built only half of theirs after 124 s, when the warm-up began |
| Warm-up: 150 queries of the mix, 4 at a time, and 30 rankings, with other seeds | 50 s. These first queries had a p99 of 4.8 s |
| Check of all 2,694 answers, warm-ups included | 6 minutes on the same machines. **None was wrong** |

No query or write failed, and the only workers that went down were those that we stopped. A copy takes 21.7 bytes per record with its summary. Workers ended with 2.1 to 2.8 GiB resident.
All queries ran during ingest of 1.2 million records/s in 1,000 batches/s. In the healthy run a batch was acknowledged in 23 ms at p50 and 60 ms at p99.

## The production mix

1,000 queries, one at a time: **p50 105 ms, p99 500 ms, slowest 791 ms**. The goal of 250 ms is missed by 84 queries. The median query sent 2.2 MB, and the largest 576 MB, which is 0.005% of the raw size.

| Class | Queries | p50 ms | Slowest | Over 250 ms | Median of its rounds, ms |
|---|--:|--:|--:|--:|---|
| Nothing matches (a separate set) | 100 | 36 | 91 | 0 | 20 |
| Count | 50 | 51 | 153 | 0 | 33 |
| Sum | 54 | 69 | 148 | 0 | 47 |
| Mode | 145 | 80 | 736 | 1 | 58; a fifth also verify |
| Top-10 | 127 | 99 | 340 | 2 | 51, 26 |
| Percentile | 340 | 104 | 234 | 0 | 42, then 22 to 27 each |
| Top-10 by bytes | 61 | 129 | 495 | 6 | 74, 27 |
| Top-100 | 94 | 137 | 791 | 15 | 66, 45 |
| Top-100 by bytes | 56 | 184 | 773 | 14 | 97, 47 |
| Flat or tied keys | 24 | 244 | 507 | 12 | 67, 127, 25 |
| Top-1,000 | 49 | 301 | 644 | 34 | 105, 152 |

Five bursts of 40 took 1.9, 2.2, 2.3, 2.4 and 4.7 s, against a goal of 2 s.

## What the slowest 1% wait for

The ten slowest are all rankings, of one to three rounds, so the number of rounds is not the cause. Four are top-100 by bytes, three top-1,000, and five have a size filter. In eight of them the first round is the longest, at 241 to 721 ms.

### In the tail of 1,000 machines: most of the wait

A round ends with its slowest leaf. In six of the ten slowest queries, the first round takes 450 to 720 ms. On one core of the development machine, the slowest of 800 such rankings takes [112 to 127 ms](filtered-rankings.md) in all, warm.
That is a factor of 4 to 6, of which slower processors and cold pages each explain a part. The roofline is near 1, since the other copy is there to replace a slow leaf.

- **A few machines decide.** One machine of 250 had the slowest leaf in 30% of the 1,975 rounds, and four in 49%. Another of those four decided five of the ten slowest queries.
  The first was equally often the slowest in both halves of the run, although it had loaded at the median speed. It is one of the two that were late with their summaries. We did not find out why these machines were slow.
- **Hedges do not rescue them.** A query starts 1.6 on average. The other copy is not in its worker's cache, which the first copies fill, so it must read 100 MB or more where the slow leaf only computes.
- **Pages are still cold.** The four quarters of the run read 315, 188, 162 and 113 MB per query from the disks, and had a p99 of 644, 556, 484 and 346 ms. The ten slowest read up to 6.3 GB, a few MB per worker, in dependent reads.
  We cannot say how much of that trend is the cache, and how much the draw of queries.

### In the workers: 13 to 25 ms for a mean ranking

Profiles cover 32 workers for 40 s, in which 299 queries ran. A worker's core was busy for 14 to 25% of the time. A ranking cost it 13 to 25 ms on average, depending on the machine, and a percentile 8 to 14 ms.

| Share of the CPU time of 16 workers | |
|---|--:|
| Rankings: first lists from the directories; lookups of candidates | 26%; 8% |
| Percentiles | 13% |
| Counts and sums, mostly the benchmark's own queries for its snapshots after the timed part | 15% |
| Building and merging the segments of the ingest | 12% |
| Marking by the garbage collector | 6% |
| The largest single function, the vector comparison of packed codes, across all of these | 11% |

The costliest class is a ranking with a size filter over a long window. Paths that customers share make it test the whole size column, 237 MB, for which a core that streams 10 GB/s needs 24 ms.
It takes 40 to 90 ms on the development machine, or 100 to 230 ms with k = 1,000. So even without a tail, top-1,000 is at the goal's edge.

### In the rounds: 18 ms, plus 20 ms each, plus the lists of a large k

| Part | Median | Roofline at a round trip of 2 ms and 10 Gbit/s |
|---|--:|--:|
| Outside the rounds: HTTP, the snapshot's Raft entry, the hop to the driver | 18 ms | 6 ms: three round trips |
| The same with a result of 1,000 rows | 38 ms | 6 ms |
| A round without work, two levels | 20 ms; the fastest 15 | 4 ms |
| The verification of top-1,000: 40 MB in all, at most 2.9 MB on one node | 152 ms | about 10 ms plus the lookups: four levels, and 2.3 ms of the busiest link |
| The exchange of flat keys: 250 MB in all | 127 ms | about 10 ms, plus 16 to 28 ms in the leaves |

A ranking of two rounds thus costs 58 ms before any work, against 14 ms. The tunnels' own cost is part of that, and we did not measure it apart.

### What to try, by expected gain

1. Make the second copy able to win: keep its directories cached, and move a worker's reads to it for as long as its machine is measurably slower.
2. Read a sealed or merged segment's directories and filter columns ahead of the first query, where the cache has room.
3. Shorten the verification of top-1,000, whose route and tree still assume links of 100 Mbit/s.

## While a machine fails

Each fault hit a different machine, with one of the four drivers and three other workers, 2 s after the first query, and lasted to the last. Each run repeats the first 400 queries of the healthy one,
so the first copies' pages were warmer than they had been then. The goal is 1.5 times the healthy p99 plus 50 ms: 800 ms by all 1,000 queries, or 900 ms by these 400.

| Machine | p50 ms | p99 ms | Slowest | Slowest acknowledgement |
|---|--:|--:|--:|--:|
| Healthy, the same queries | 117 | 567 | 773 | 0.3 s |
| Runs for 2 ms out of every 40 | 117 | 939 | 1,876 | 0.5 s |
| Paused | 112 | 807 | 1,402 | 1.6 s |
| Killed, and its copies repaired | 120 | 873 | 1,967 | 0.5 s |

The slow queries wait for a few workers, which we take to be the failed ones' partners: each scans two workers' records on its one core, half of them cold. The p99 of a run's second half is about that of its first.
With one partner per worker the roofline is twice the healthy scan. Less needs a day's copies spread over several partners, at the price of [more pairs that can lose data](placement.md).

The killed machine was down after 3 s, and its 16 extents had two copies again after 113 s. Eight of them had 2.1 GB. Queries ran during the first 68 s.
An earlier run on 32 workers had found five faults in the replacement of a whole machine; [hedging.md](hedging.md#a-whole-machine-with-workers-of-full-size) has them.

## Searches for every group

After one warm-up each; the goal is 2 s. These predate the [pilot round and the short hashes](grouped-pilot-and-short-hashes.md).

| Query | s | Rounds | GB | Longest round |
|---|---|--:|--:|---|
| Mode per customer | 6.4 | 4 | 2.0 | heavy hitters, 3.2 s |
| Top-3 per customer | 4.5, 5.1 | 4 | 3.8 | heavy hitters, 3.3 s |
| p95 per customer | 1.3, 1.5 | 5 | 1.4 | 0.5 s |
| p95 per 5 minutes | 1.1, 1.2 | 4 | 0.3 | 0.5 s |
| p95 for 8,640 buckets | 4.0, 4.2 | 4 | 3.8 | 1.5 s |

The newer protocol (a20672c) ran only on 500 workers with 10^6 records each, four on a machine with 2 cores and without limits on their links. During ingest, the five queries took 1,090, 727, 638, 257 and 814 ms at the median of three,
in 3 or 4 rounds and under 1% of the raw size. Then one machine was paused, one cut off and one killed, while 93 more of them and 114 queries of the mix ran. Every answer was right and none failed.
The query that met the partition took 5.6 s, and no other over 1.2 s.

## Near-uniform keys

One machine was lost during the check above, for a reason that we could not see. So this ran on 996 workers with 1.005 x 10^8 records each, over 10^9 integer keys, without ingest. All three answers were right.

| Mode | s | Bytes | From the disks |
|---|--:|--:|--:|
| First, 12 s after the load | 43.8 | 212 GB, 6.6% of the raw size | 689 GB |
| Again | **28.8** | 212 GB | 11 GB |
| In half of the time span | 14.8 | 126 GB | 8 GB |

Time is linear in the records, and no worker's peak exceeded its budget, but the goal is 10 s. We had estimated 9 to 10 s from two workers. The sweep has eight slices, each an exchange of 2.6 s and a verification of 0.56 s,
and each waits for the slowest of 996 workers. The one profiled worker computed for 39% of the time, which would be 11 s in all: 30% of it to hash the dictionaries, 22% to sort, 20% to merge as a relay or verifier, and 16% to verify.
The busiest link needs 0.6 s at 10 Gbit/s. Overlapping the slices would hide the waits, and the CPU time must then still fall.

## Wrong guesses

- **Flat keys would decide the p99.** They did on 16 and 32 workers, where each worker holds a far larger part of such a selection. Here only one is among the ten slowest.
- **The load would end when the slowest machine's first rate said,** after 15 minutes. That machine became faster once the others had finished.
- **An even split of the check would do.** On 8 machines the slowest made 1,059 answers take 7 minutes. Checkers now [claim their work](answer-check.md).

In the first seconds of the load, 14 extents were sealed and replaced, most of them on one machine. No write failed, and we did not find the cause.
