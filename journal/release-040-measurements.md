# The measurements of release 0.4.0

Each series ran on a virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing but the benchmarks named here. Every answer was checked, and none was wrong.
The comparison with the tuned peers is in [peer-comparison.md](peer-comparison.md#the-month-mix).

## Against release 0.3.0

Commit `3be22dd0` and `0e844d7` ran alternately, each with its own `shardstat bench`, on 16 cores and a RAM disk, with the seeds 61, 62 and 63.
The other 16 cores ran the tuned peers, the day-file build and the repairs below, so the times are higher and noisier than on an idle machine. The clusters are smaller than the targets'.

| Data and flags | Figure | 0.3.0 | `3be22dd0` |
|---|---|---|---|
| `analyst`, 200 x 10^5, 200 batches/s, 500 queries (Q1) | p50, ms | 26.9, 25.3, 26.9 | 21.1, 18.1, 21.8 |
| | p99, ms | 52.5, 46.5, 47.3 | 44.9, 37.3, 40.8 |
| | Acknowledgement p99, ms | 16.2, 13.2, 14.4 | 11.3, 9.9, 11.4 |
| `zipf`, 100 x 10^6, 100 queries | Mode (T3): p50 / p99, ms | 6.4 / 7.9, 6.7 / 8.2, 7.7 / 9.3 | 8.8 / 11.4, 7.1 / 9.0, 8.1 / 10.4 |
| | Its bytes | 56 KB | 31 KB |
| | Median (T6) | 9.5 / 13.9, 9.5 / 14.7, 11.6 / 16.4 | 11.4 / 16.3, 10.0 / 14.3, 11.8 / 15.9 |
| | Top-100 | 12.9 / 16.7, 12.9 / 17.5, 14.6 / 20.1 | 15.8 / 22.0, 15.1 / 20.8, 16.5 / 22.4 |
| | `top-1000:mix` | 80 / 112, 78 / 105, 87 / 122 | 78 / 104, 75 / 99, 80 / 103 |
| | Bytes per record and copy (T13) | 13.5 | 12.9 |
| | Idle worker, MB | 9.6, 9.9, 9.6 | 6.8, 6.9, 6.9 |
| `uniform`, 52 x 10^6, 3 queries (T7) | Mode: p50, ms | 292, 363, 296 | 310, 382, 303 |
| `zipf` as CSV, 100 x 10^5, limited links (T12) | Million records/s | 7.2, 7.7, 6.7 | 6.9, 6.6, 6.8 |
| | Acknowledgement p99 at 1,000 batches/s, ms | 13.8, 13.3, 14.1 | 13.8, 14.4, 16.1 |
| `wide`, 5 x 10^6 on one worker with 4 threads (P3, P8) | Geometric mean of the 46 queries, ms | 9.8, 9.5, 10.0 | 10.7, 9.4, 12.7 |
| | Load, million records/s | 1.24, 1.28, 1.15 | 1.37, 1.38, 1.07 |

**Short queries without ingest have regressed.** The mode, the median and the top-100 are slower at p50 in all nine pairs, and their medians by 1.4 to 2.9 ms, or about 20%. That was not profiled.
Four queries of `wide` are over 20% and 3 ms slower: `customer_hour_sum` (116 to 140 ms), `top10_client_ip_404` (9 to 14), `top10_client_ip_by_bytes` (17 to 24) and `top10_request_id_one_hour` (7 to 12).

A second series repeated only the top-100's regression. It alternated `0e844d7` and `b89dd8a2` seven times on the same `zipf` data (seed 61, unlimited links, 100 or 150 queries after 1 or 20 warm-ups), on 16 cores of another machine whose other 16 ran tests.

| p50, ms | 0.3.0 | `b89dd8a2` |
|---|---|---|
| Mode | 6.5, 7.4, 5.3, 7.6, 6.1, 8.0, 7.9 | 4.9, 5.4, 5.3, 6.3, 5.1, 4.9, 4.6 |
| Median | 8.5, 6.9, 7.1, 7.0, 6.5, 7.5, 7.9 | 6.7, 7.1, 7.1, 9.9, 6.8, 6.8, 6.3 |
| Top-100 | 19.7, 10.7, 10.1, 11.1, 10.3, 8.9, 8.7 | 11.5, 11.3, 11.3, 14.5, 11.0, 9.9, 10.6 |

The top-100 was slower in six pairs, by 10% at the median. Its busiest node moves 76 KB instead of 57, so the wider tree is the suspect; that was not tested.

An earlier series of Q1 had all 32 cores and seed 19. Its p99 was 39.9, 38.2 and 37.5 ms with 0.3.0, and 37.4, 36.5 and 37.6 ms with `f93c821`, which preceded [the shorter commits](raft-pipeline.md).
With seed 7, release 0.2.0 had 28 to 30 ms and 0.3.0 had 41 to 42: durable receipts cost about 11 ms.

## Queries during a build (M7)

At `3be22dd0`, one day of 10^8 `cdn` records (seed 62) was on one pinned core with `--memory 1GiB`, which holds a third of its segments. The same 500 queries of `production` followed 100 warm-ups,
alternately with `SHARDSTAT_DAY_FILE_RECORDS=0` and during a build that began with the worker.

| ms | Without a build | During it |
|---|---|---|
| p50 | 28.5, 22.4, 28.0 | 36.5, 36.1, 35.3 |
| p99 | 451, 403, 478 | 510, 552, 612 |
| Maximum | 1,318, 1,180, 1,329 | 2,133, 2,070, 1,808 |

An uninterrupted build then took 287 s, and 572 CPU s for both copies. A record took 21.8 bytes before it, and 25.5 after.

## Repair and rebalance (F4, F5)

`SEED=65 DURATION=15 bench/targets.sh F4` ran once at `3be22dd0`, on 8 cores. The 443 MB were repaired in 4.0 s without queries, 4.0 s at 1 query/s, 4.1 s at 10, and 5.8 s beside 8 closed loops.
After the zone's outage the fullest disk had 70% in use, and no query had failed.

F5 gave no result: its step with the rebalance ended without a report, and its error was not kept. We blamed the shared disk, which was 80% full, but the next section's first run failed too, on a RAM disk.

## The ten-day run that failed

M1 to M5 were to run on ten days at `00f976ca`. To save time, one step with a limit of 30 minutes loaded and built the ten days, and beside them three days for M6 and the dataset of Q2. It reached the limit, and its logs were lost.
The ten days alone [had taken 17 minutes](month-on-day-files.md#ten-days). The cause is unknown, so a slower or stalled build is not excluded. Load one dataset at a time, and give every command a timeout that leaves its log readable.

The figures of M1 to M5 are therefore those of `8812bef7`. M8, Q2 to Q4, F5 and S2 were not repeated either.

## Dashboards, width and a rebalance

These ran once each at `b89dd8a2`, on a RAM disk of another 32-core machine: F5 on 12 cores, and the others in turn on the other 20.

`SEED=72 RECEIPTS=no DURATION=20 RATES="500 1000 3000" bench/targets.sh Q4 --warmups 8000`:

| Offered, queries/s | Goodput | p50 / p99, ms | Analysts' p50 / p99, ms |
|--:|--:|--:|--:|
| 0 | | | 12 / 79 |
| 486 | 486 | 50 / 452 | 26 / 135 |
| 991 | 669 | 232 / 3,125 | 37 / 169 |
| 3,035 | 600 | 176 / 1,826 | 39 / 177 |

The earlier figures, 202 and 180/s at p99 5.8 s with the analysts at 0.50 and 0.56 s against 0.17, came from a cold start on a busy machine, so the difference is not the gain of the changes alone.

`SEED=73 bench/targets.sh M8`: windows of up to a day took 2 rounds at the median and 9 at most, p99 133 ms, and at most 9.3 KB on the coordinator's link. Longer ones took 2 and 10 rounds, 3.05 s at most, and 153 KB.
Release 0.3.0 had 5 rounds at most, 11 to 12 KB and 41 to 113 KB, with other seeds on 32 cores.

`SEED=71 bench/targets.sh F5` first failed, because 26 extents had yet to move when its 20,000 queries ended after about 45 s. A move now waits for a verification of the other copies, which yields to queries. The script allows 70,000 queries now.

| | 4 workers | 6 workers | Rebalanced |
|---|--:|--:|--:|
| 1,000 queries of the production mix, s | 3.4 | 2.7 | 2.7 |
| 1,000 of the month, s | 19.1 | 17.6 | 13.0 |

The rebalance took 72 s beside 40 clients, whose p99 was 240 ms meanwhile and 303 ms before. The workers then held 453 to 469 MB.
The failed run had 3.3 and 3.2 s for the mix on 4 and 6 workers, so its 3 s samples vary by about as much as the gain. An earlier run on a busy machine had gains of 1.04x and 1.43x.

1,000 workers with 50,000 `analyst` records each (seed 74, limited links, 32 cores) answered 200 queries of 40 concurrent clients during 1,000 batches/s: p50 1.0 s, p99 1.7 s, none wrong.

## Three days

Commit `b89dd8a2` then ran alone on setup D with three days of 10^8 records (seed 61), so a month has two days, and nothing is extrapolated. One worker built the three day files on a RAM disk in 540 s, with 1,577 CPU s for both workers and `--memory 40GiB`.
Its copy takes 57.5 bytes per record.

| Month mix with `--evict`, 300 queries, ms | p50 | p90 | p99 | Maximum |
|---|--:|--:|--:|--:|
| Query seed 65: all | 30 | 111 | 359 | 625 |
| Up to a day | 31 | 127 | 370 | 625 |
| Query seed 66: all | 36 | 133 | 283 | 613 |
| Up to a day | 36 | 129 | 282 | 329 |

The slowest were a top-100 of clients by bytes over 23 hours, and a top-1,000 of URLs with an `OR` over 34 hours.

| With `--cold`, two days | ms |
|---|---|
| Mode for every customer | 325, 397, 407 |
| Top-3 | 512, 537, 550 |
| p95 | 482, 516, 525 |
| The bill | 309, 323, 327 |
| One customer's bill | 14, 14, 18 |
