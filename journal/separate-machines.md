# 1,000 workers on separate machines

## Problem

On one machine, 1,000 workers share their cores, so an idle worker's core serves the busy one. That hides skew. Loopback has no
round-trip time, and a fault hits one process, never ten at once.

## Setups

| Setup | Worker machines | Workers per core | Other machines |
|---|---|--:|---|
| A | 100 x 2 cores and 8 GiB, 10 workers each | 5 | 3 coordinators with 2 cores; clients with 8 cores |
| B | 125 x 8 cores and 32 GiB, 8 workers each | 1 | the same |

All are virtual machines. Their traffic crosses tunnels that use the machines' own cores, with a round trip of at least 2 ms and an
MTU of 60,000 bytes. An fsync takes under 1 ms. The worker machines report the same AMD EPYC (family 26, 2.6 GHz), but one run of a fixed
single-threaded loop took 163 to 416 ms in A (median 331) and 168 to 483 ms in B (median 336).

Worker i runs on machine i modulo the machine count, beside the loader of its shard:

```sh
shardstat coordinator --name c0 --data-dir DIR --join "$JOIN" --listen 0.0.0.0:12400 --http 0.0.0.0:7400 --insecure --bandwidth 10Mbit
shardstat worker --name "w$I" --zone "$MACHINE" --data-dir DIR --join "$JOIN" --listen "0.0.0.0:$PORT" --http "0.0.0.0:$HTTP_PORT" \
  --insecure --threads 1 --bandwidth 100Mbit
shardstat bench --server "$URLS" --shards 1000 --seed "$SEED" --table T DATASET_FLAGS --load-only --loader-count 100 --loader-index "$MACHINE"
```

The flags in the tables below follow `shardstat bench --server "$URLS" --shards 1000 --seed "$SEED" --table T`. Every answer,
warm-ups included, was compared with the reference. Each row is one run.

## First run

Setup A, seed 101, at 4c5b64c; the skew and exponent rows at 581d5a4. No answer was wrong and no query failed.

| Workload | Queries | p50 ms | p99 ms | Note |
|---|--:|--:|--:|---|
| Empty round during ingest | 150 | 30 | 56 | the round itself takes about 15 ms |
| Analyst mix during ingest | 150 | 72 | 137 | acknowledgement p99 44 ms |
| Top-1,000 | 15 | 332 | 417 | |
| Two bursts of 40 | 80 | 736 | 1,012 | up to 11 hedges in a round, without any fault |
| The mix; one machine paused, one losing power, one destroyed | 650 | 68 | 179 | max 327 ms; writes resumed in 1.8 s |
| Modes of the mix; one machine 20x slower, then the Raft leader paused | 300 | 90 | 245 | two queries waited 1.5 and 1.6 s for the election |
| Zipf mode; median | 25 each | 31; 78 | 38; 105 | |
| Uniform mode | 2 | 2,130 | 2,255 | 2.33 GB |
| 90% shard, 2 x 10^8 records, six query sets | 20 each | 30 to 97 | 55 to 135 | balanced: 29 to 88, and 35 to 169 |
| Regional Zipf 0.4, mode | 3 | 2,148 | 2,157 | 211 MB |
| Zipf 0.4 with 10^8 keys, top-100 | 3 | 1,349 | 1,356 | 55 MB |

What it showed:

- **Rounds dominate.** A round costs about 15 ms whether it moves 0.15 or 1.5 MB, so a percentile's four rounds of 0.2 MB make it
  twice as slow as a mode.
- **The planner sent a large round through the tree.** On the last two rows, five pilots narrowed the buckets to 16 bits, and the
  survivors were underestimated. Refining them took 1,612 ms for 128 MB, with 29 hedges and 21 MB on the busiest node.
- **A stopped machine costs one round 110 to 160 ms**, in the first few queries of each coordinator.
- **A slow machine costs more than a stopped one.** Its 38 ms stalls are near the hedge delay, so it kept being used, and the p50 rose from about 85 to as much as 130 ms.
- **A cold driver needs the whole manifest.** The first query of each of the 12 pairs of coordinator and driver sent 38 KB for 1,000 extents, and
  164 KB for the stripes of a hash-routed table. That is 30 and 140 ms on the coordinator's link. With one warm-up, I first took it for the cost of
  skew: the hash-routed mode at exponent 1.5 took 238 ms, of which 84 ms were rounds.
- **The loader was the limit of a hot shard.** With one batch in flight it reached 0.55 million records/s, one stripe's link.
  `--load-shard-concurrency 24` gave 5.1 million on 2 cores, with the bandwidth limits off.
- One destroyed machine's copies were all restored within 40 s, during ingest.

## Second run

Seed 7331 in A and 9127 in B, with 10^6 records per worker. No answer was wrong and no query failed. The empty round
(`--queries empty`) took 29 ms at p50 and 49 ms at p99 in A, and 28 and 42 ms in B. About half of it is the snapshot and the hops to the driver.

### The analyst mix during ingest

`--workload analyst --queries analyst --ingest-rate 1000 --warmups 40 --count N`

| Setup, commit | Condition | N | p50 ms | p99 ms | Max ms | Slowest acknowledgement |
|---|---|--:|--:|--:|--:|--:|
| A, b11c87e | healthy | 1,000 | 62 | 121 | 193 | 104 ms |
| B, 0f4d521 | healthy | 500 | 55 | 115 | 189 | 76 ms |
| A, b11c87e | a machine paused | 300 | 65 | 149 | 216 | 1.55 s |
| A, b11c87e | a machine loses power | 300 | 65 | 170 | 279 | 0.93 s |
| A, b11c87e | a machine 20x slower | 300 | 67 | **578** | 1,592 | 0.78 s |
| A restarted, 7e766a3 | healthy, right after the restart | 500 | 77 | 221 | 826 | 334 ms |
| A restarted, 7e766a3 | healthy | 500 | 76 | 146 | 168 | 168 ms |
| A restarted, 7e766a3 | a machine destroyed | 300 | 74 | 158 | 501 | 1.57 s |
| A restarted, 7e766a3 | a machine 20x slower | 300 | 80 | **558** | 799 | 0.45 s |
| The same with 990 workers, coordinators at 0f4d521 | a machine 20x slower | 300 | 79 | **1,063** | 1,577 | 0.56 s |

Each fault hit a machine with one of the four drivers and nine other workers, began within the first quarter of the timed queries, and lasted to their end.
A slow machine's workers run for 2 ms out of every 40. In the healthy run, the median query moved 1.1 MB and the largest 8.1 MB. The median put 3.3 KB on the
coordinator's link, whose whole load was 1.6 Mbit/s. The acknowledgement p99 was 40 ms.

The rows marked "restarted" came after 17 more tables were loaded and dropped and all workers were restarted three times, which raised the table's extents from about 2,000 to 3,000.
They are about 14 ms slower at p50. I suspected the new pings of 7e766a3, but the same 250 queries took 74 and 138 ms (p50, p99) with
the earlier coordinators and 77 and 136 ms with the new ones. The cause is in the workers or their data, and I did not isolate it.

With `--warmups 12` in A at b11c87e, `--queries top-1000:mix --count 50` took 257 ms at p50 and 428 ms at most, with 37 MB. Five bursts
(`--count 200 --concurrency 40 --burst`) took 849 ms at the median and 1,032 ms at most.

### A slow driver misses its goal

The goal is twice the healthy p99 plus 50 ms. A driver that runs 5% of the time still answered every ping within 150 ms, so it kept its queries, and each of their
rounds took 40 to 470 ms. The first run, whose slow machine was chosen without regard to drivers, did not show this.

7e766a3 compares the driver's pings with another worker's. On the same queries, the p99 was 558 ms with it and 1,063 ms without, but an earlier run without it gave 578 ms, so the gain is not established.
The slowest queries now have normal rounds, and lose 250 to 700 ms before the driver is replaced. Each coordinator pays that again whenever the driver's avoidance ends: about ten queries in 27 s.
Not measured: keeping a recent suspect from driving for a minute.

### Zipf keys and percentiles

| Setup, commit | Flags | Queries | p50 ms | p99 ms | Rounds | MB |
|---|---|--:|--:|--:|--:|--:|
| A, b11c87e | `--workload zipf --queries mode` | 200 | 29 | 43 | 1 | 0.53 |
| A, b11c87e | `--workload regional --queries top-100` | 30 | 83 | 111 | 3 | 6.4 |
| A, b11c87e | `--workload zipf --queries median` | 200 | 65 | 99 | 3 | 0.61 |
| B, 0f4d521 | the same | 100 | 65 | 84 | 3 | 0.62 |
| B, 0f4d521 | `--values bimodal` | 100 | 50 | 81 | 3 | 0.48 |
| B, 0f4d521 | `--values disjoint` | 100 | 95 | **120** | 3 | 1.2 |
| B, 0f4d521 | `--values distinct` | 100 | 108 | **141** | 3 | 1.8 |

The last two miss the p99 of 100 ms. For distinct values, the three rounds of the median query take 61 of its 108 ms, against 15 to 20 ms outside the rounds for other
queries. I did not profile the difference.

### Near-uniform keys

`--workload uniform --queries mode,top-100 --count 3 --warmups 1`, then `--queries mode --count 1 --warmups 0 --append-percent 1`

| Setup, commit | Mode: median, slowest | Top-100 | Bytes | Busiest node | After 1% more data |
|---|---|---|--:|--:|---|
| A, b11c87e | 1,827, 2,089 ms | 1,778, 1,799 ms | 2.32 GB | 10.6 MB | 577 ms, 53 MB |
| B, 0f4d521 | 698, 822 ms | 713, 731 ms | 2.28 GB | 6.7 MB | 268 ms, 56 MB |

The mean node sends and receives 4.6 MB. In B, the sweep took 358 ms; its 2 MB per worker need 160 ms at 100 Mbit/s.

### Skew, with one core for each of 1,000 workers

Setup B at 0f4d521, `--count 100 --warmups 12`; p50 and p99 in ms. The hot shard's 9 x 10^8 records all went through one worker, which had no bandwidth limit
and 8 threads until the load ended. That took 153 s with `--load-shard-concurrency 64`, and gave 751 extents.

| `--queries` | `--workload zipf` | `hot-shard` | `hot-key` |
|---|---|---|---|
| `mode` | 28, 48 | 29, 44 | 29, 45 |
| `mode:customer` | 30, 44 | 29, 45 | 28, 41 |
| `mode:window` | 30, 52 | 31, 45 | 30, 43 |
| `median` | 65, 84 | 60, 92 | 58, 85 |
| `median:customer` | 59, 89 | 61, 98 | 54, 83 |
| `median:window` | 60, 90 | 62, 102 | 59, 85 |

### Bytes against the exponent

Setup A at 0f4d521, `--routing R --exponent E --queries mode,top-100 --count 3 --warmups 1`; the mode and the top-100 in percent of the 32 GB of raw data.
Shared 1.0 and regional 0.8 are from b11c87e.

| Exponent | Shared | Regional | Hash |
|--:|---|---|---|
| 0.2 | 0.28, **1.6** | **4.6**, **6.4** | 0.15, 0.19 |
| 0.4 | 0.0014, 0.011 | 0.31, 0.86 | 0.16, 0.33 |
| 0.8 | 0.0017, 0.014 | 0.0048, 0.020 | 0.0023, 0.037 |
| 1.0 | 0.0017, 0.012 | 0.0028, 0.0077 | 0.0025, 0.0080 |
| 1.5 | 0.0017, 0.010 | 0.0026, 0.0066 | 0.0030, 0.0073 |

| Shared keys | Mode | Top-100 |
|---|--:|--:|
| `--keys 100000000 --exponent 0.4` | 0.0015 | 0.26 |
| `--keys 100000000` | 0.0017 | 0.012 |
| `--records 10000` | 0.15 | **3.1** |
| `--records 1000` | **1.4** | **10** |

After the planner's changes, the regional mode at 0.4 fell from 2,148 ms and 211 MB to 479 ms and 99 MB. The top-100 with 10^8 keys fell from 1,349 to 599 ms, but rose from 55 to 83 MB, and the
shared mode at 0.2 rose from 33 to 90 MB. The seeds differ too. The hash-routed top-100 at 0.4 still spends 386 of its 986 ms on a threshold round that it then abandons for a sweep.

### The plot

`bench/scaling.csv` and `docs/performance.svg` hold these exponents, and 10 to 1,000 workers in setup A at b11c87e (30 or 200 queries a point). From 10 to 1,000 workers, the
mode goes from 23 to 29 ms and the median from 43 to 65 ms, and bytes grow in proportion to the workers.

Most latencies against the exponent are medians of three queries, some of which sent a cold driver its manifest (10 to 80 KB), so differences under 40 ms mean little.
The empty round with 100 and 300 workers ran first after a load, and was no faster than the mode.

## Third run

Setup B at a941d51, seed 27021, on other machines than before. No answer was wrong and no query failed. These machines were slower: the empty round took 35 ms at p50 and 47 ms at p99,
against 28 and 42 ms in the second run. The rows are therefore no comparison of commits.

| Flags | Queries | p50 ms | p99 ms | Note |
|---|--:|--:|--:|---|
| The analyst mix during ingest | 500 | 72 | 135 | 2.7 KB on the coordinator's link at the median, and 16.8 KB at most; acknowledgement p99 39 ms |
| Three bursts of 40 during ingest | 120 | 457 a burst | 468 at most | at most 5.9 KB; acknowledgement p99 53 ms |
| `--values bimodal --queries median` | 100 | 68 | **110** | 0.48 MB |
| `--values disjoint` | 100 | 114 | **143** | 1.0 MB; rounds of 20, 21 and 40 ms |
| `--values distinct` | 100 | 105 | **148** | 1.6 MB; rounds of 25, 18 and 31 ms |
| `--workload uniform --queries mode` | 5 | **993** | 1,162 | 2.35 GB; busiest node 6.8 MB, 1.5 times the mean |
| The same after 1% more data | 1 | 548 | | 82 MB, 3.5% of the cold query |
| `--routing regional --exponent 0.2`, mode and top-100 | 2 each | 751, 933 | | 4.6% and 6.4% of the raw size |

| `--queries`; p50 and p99 in ms | `--workload zipf` | `hot-shard` | `hot-key` |
|---|---|---|---|
| `mode` | 38, 56 | 39, 66 | 37, 63 |
| `mode:customer` | 33, 50 | 35, 58 | 35, 60 |
| `mode:window` | 39, 69 | 38, 58 | 38, 57 |
| `median` | 73, **102** | 82, 118 | 79, 113 |
| `median:customer` | 94, 144 | 75, 107 | 61, 93 |
| `median:window` | 79, 131 | 73, 117 | 77, 114 |

**What limits the median here is the round.** An empty query takes 35 ms, and each further round 16 to 22 ms whatever it carries, so three rounds need about 73 ms at p50 before any value is sent. Disjoint and
distinct values add the last round's 400 to 700 KB. The driver's work, which [percentiles.md](percentiles.md) removed on one machine, was not the limit. Two rounds would need a first sample about 200 times
as precise, or a fetch of 9 million values, and the goal allows 3 MB.

**The near-uniform mode** spent 430 ms in the sweep and 245 ms in the refinement, 188 ms in seven small rounds, and 130 ms outside the rounds. The second run's sweep took 358 ms for about as many bytes.

**CSV with a real fsync.** Each of 125 loaders kept one batch of 4,000 records in flight for 21 to 26 s, through the limited links, and reached 62,500 to 77,600 records/s. If they overlapped fully, that is about 8.5 million records/s
in 2,100 batches/s. Their acknowledgements took 47 to 56 ms at p50 and 89 to 156 ms at p99, with a maximum of 438 ms. A following run with 8 batches in flight each was cut off by the command's timeout of 60 s for both
runs, after 40 loaders had finished, and gives no figure.
