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
MTU of 60,000 bytes. An fsync takes under 1 ms. Worker i runs on machine i modulo the machine count, beside the loader of its shard:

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
