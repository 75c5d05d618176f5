# Segment format 2 on the test bed

The question was whether T1 to T14 still hold after the rewrite of storage, scans, scheduling and the catalog. Top-k became slower. [Series 4](#series-4-full-size) is the latest, and the only one at full size.

Each series had a fresh virtual machine with 32 AMD EPYC cores to itself, with the data in `/dev/shm`. **Every figure of series 1 to 3 is one run**; three were planned, but the loads and the checks took
longer than estimated. Latencies are p50 / p99 / maximum in ms. There are 1,000 workers unless a row says otherwise, and ingest is 1,000 batches/s.

## Series 1: release 0.1.0 against `6a16182`

Each commit used its own `bench`, with the seeds 9101 to 9103. **The query latencies of `6a16182` are unchecked**: timeouts of 50 to 100 s ended each check, which then used one thread per answer.

| Workload | 0.1.0 | `6a16182` |
|---|---|---|
| `analyst`, 5 x 10^5 records: load, bytes per record, idle memory | 73 s, 33.7, 11.5 MB | 71 s, 18.5, 18.5 MB |
| 200 queries of the mix during ingest | 43 / 97 / 109 | 50 / 227 |
| 15 top-1,000 queries during ingest | 299 / 330 / 330 | 583 / 754 |
| 80 queries in bursts of 40 | not run | 2,055 / 2,675 |
| `zipf`, 10^6 records: load, bytes per record, idle memory | 41 s, 15.0, 8.1 MB | 74 s, 13.4, 17.2 MB |
| Empty round (200 and 100 queries) | 8.8 / 12.8 / 14 | 8.9 / 12.9 |
| Mode | 10.8 / 14.3 / 21 | 17.4 / 26.3 |
| Median | 26.1 / 30.6 / 32 | with the mix's filters: 37 / 65 |
| Ingest alone: acknowledgement, coordinator link | not run | 7.4 / 13.5 / 18, 13.5% |
| `uniform`, 10^6 records | not run | load 79 s, 18.8 bytes; **four modes did not end in 50 s** |

The first restart after a load was slow: 681 `zipf` workers were still compacting after 70 s, and the `uniform` workers needed 38.8 s to become ready. The probable
cause is the build of day summaries for 2 x 10^9 stored records on 32 cores; it was not profiled. Other starts took 2 s.

## Series 2: `8d14f96`

From here on the `bench` of release 0.1.0, whose check was faster, drove the new nodes. It loaded through the limited links, so a dataset's first queries precede any restart or summary.

```sh
shardstat-0.1.0 bench --binary ./shardstat --worker-argument=--memory=256MiB --worker-argument=--shared-core \
  --coordinator-argument=--memory=1GiB --workers 1000 --load-by-shard --load-throttled --load-concurrency 96 ...
```

The seeds were 9201 to 9206. The loads of `zipf`, `uniform` and `regional` with 10^6 records hit their timeouts (165, 175 and 89 s); during the first two, other virtual machines took about 40% of the CPU time.
The following runs had no wrong answer and no error.

| Workload | Result |
|---|---|
| CSV load, 10^5 records, on a host that was still busy | 4.9 million records/s, 16.7 bytes per record |
| Ingest alone: healthy; leader paused; worker paused | 8.2 / 14 / 27; 9.3 / 1,356 / 1,467; 7.7 / 13.2 / 1,507. Coordinator link 13.7% |
| 100 workers, 1 day stored: mode; median | 4.7 / 7.1; 8.6 / 12.6. 19.1 bytes per record |
| 60 days stored: one day's mode; median; 30 days' mode; median | 4.8 / 7.1; 8.2 / 12.7; 8.8 / 16.9; 12.4 / 16.7 |

| p99 on 24 one-thread workers x 10^6, unlimited worker links | Mode | Median | Mode, customer | Median, customer | Mode, window | Median, window |
|---|--:|--:|--:|--:|--:|--:|
| `zipf` | 4.8 | 7.7 | 6.8 | 7.5 | 14.3 | 8.9 |
| `hot-shard` | 5.2 | 8.0 | 7.2 | 8.5 | 13.7 | 10.1 |
| `hot-key` | 4.3 | 7.8 | 6.7 | 8.3 | 13.2 | 12.2 |

## Series 3: `e6aae80`

The seeds were 9301 to 9303. `analyst` had 5 x 10^5 records per worker (load 100 s, 21.7 bytes per record, idle memory 16.1 MB). Its sets ran during ingest, in this order, on one dataset that was reopened for each.
Except in the last row every answer was checked, and there was no wrong answer and no error.

| Set | Queries | Latency | Coordinator bytes, maximum | Memory growth | Acknowledgement |
|---|--:|---|--:|--:|---|
| Mix | 500 | 53 / 153 / 196 | 7.8 KB | 71 MB | 15 / 58 / 99 |
| Top-1,000 | 20 | 468 / 713 / 713 | 28 KB | 55 MB | 24 / 128 / 193 |
| Two bursts of 40, time of a burst | 80 | 1,851 and 2,341 | 5.0 KB | 58 MB | 58 / 268 / 652 |
| Driver paused | 100 | 65 / 184 / 364 | 4.0 KB | 49 MB | 14 / 55 / 1,569 |
| Driver 20x slower | 100 | 65 / 214 / 377 | 4.1 KB | 52 MB | 14 / 61 / 179 |
| Driver killed | 100 | 62 / 196 / 208 | 4.0 KB | 50 MB | 15 / 57 / 97 |
| Leaf paused | 100 | 67 / 217 / 222 | 4.5 KB | 56 MB | 14 / 57 / 1,539 |
| `zipf`, 2 x 10^5 records (15.9 bytes each): empty | 200 | 9.3 / 12.5 / 15 | 0.2 KB | 9 MB | |
| Mode: 1 round, 0.29 MB | 200 | 13.0 / 22.5 / 27 | 0.3 KB | 9 MB | |
| Median: 2 rounds, 0.81 MB | 200 | 19.9 / 29.1 / 38 | 0.3 KB | 7 MB | |
| `uniform`, 10^6 records: mode, **unchecked** (timeout) | 3 | 3,722 / 4,859 | | | |

The seven slowest queries of the mix were six top-100 and one mode, each with a window or a size filter; their first round took 60 to 104 ms. The slowest top-1,000 spent 210 ms in its
threshold round and 174 ms in verification. In a profile of `42f7b65` on 48 workers of a shared machine, top-k took 44% of the workers' CPU time in the mix and 68% in top-1,000.
No page cache function had 1% of its own in the mix, and the empty round has not changed.

## Series 4: full size

Release 0.1.0 (`776c85c`) and this version ran in turn on 1,000 workers x 10^6 records, with the same seed for both and 256 MiB per worker. This version's `bench` drove both, through a wrapper that drops `--memory` and
`--shared-core` for the release. Three virtual machines were used in turn; the first ran `7635381`, and the others `0bb95bf`. The commands were those of `bench/targets.sh` with the counts below, `--timeout 30s`, `--record` and one
`bench-verify` per dataset. Runs on a reopened dataset had `--skip-compaction-wait`.

Three alternated runs on new seeds were planned for T1, T3, T6 and T7. **T1's mix got two and T7 one**, because a pair of T1 took 16 minutes. T3 and T6 got three, on one load per version.
No checked answer was wrong, and this version had no error.

### T1, T2 and T9

"Busy" means that the virtual CPUs waited for the host for 6.5 to 8.5% of the run, and "quiet" for less than 0.3%. **The second pair is therefore not comparable**: only the release had a busy host.

| Seed, set | 0.1.0 | This version |
|---|---|---|
| 14101, `7635381`, both busy: load in million records/s; bytes per record | 5.3; 30.8 | 9.0; 21.8 |
| Mix, 1,000 queries | 59 / 181 / 244 | 93 / **296** / 518 |
| Its largest coordinator bytes; memory growth; acknowledgement p99 | 5.5 KB; 31 MB; 69 | 12.3 KB; 70 MB; 117 |
| Top-1,000, 30 queries; acknowledgement p99 | 346 / 602 / 602; 80 | 394 / 498 / 498; 166 |
| Three bursts of 40: median and slowest | did not end within 90 s, and recorded 42 errors; the cause was not examined | 2,585 and 2,689; acknowledgement p99 826; coordinator bytes 15.8 KB |
| 14104: load; bytes per record | busy: 5.1; 30.9 | quiet: 9.8; 21.8 |
| Mix, 1,000 queries | busy: 73 / 223 / 369 | quiet: 64 / 191 / 629 |
| Its largest coordinator bytes; memory growth; acknowledgement p99 | 5.2 KB; 31 MB; 77 | 5.1 KB; 59 MB; 94 |
| Start in s; idle worker after the load | 3.5 to 8.4; 8 MB | 2.3 to 3.5; 14 MB |

The faults followed on the dataset of seed 14104, with 100 queries each during ingest, in this order:

| Fault | Latency | Acknowledgement p99 / maximum | Largest coordinator bytes |
|---|---|---|--:|
| Driver paused | 73 / 361 / 391 | 76 / 1,523 | 5.9 KB |
| Driver 20x slower | 68 / 181 / 454 | 71 / 208 | 5.5 KB |
| Driver killed | 72 / 174 / 179 | 73 / 127 | 6.1 KB |
| Leaf paused | 76 / 235 / 247 | 76 / 1,526 | 6.4 KB |
| Leaf 20x slower | 77 / 210 / 348 | 85 / 239 | 6.9 KB |
| Leaf killed | 77 / 190 / 218 | 80 / 147 | 7.3 KB |

### T3, T6, T7 and T12

The host was quiet. `zipf` had seed 14102 and 150 queries per set; the cells are p50 / p99 of each run.

| Set | 0.1.0 | `0bb95bf` |
|---|---|---|
| Empty round | 8.8 / 11.6, 8.8 / 12.3, 8.6 / 12.5 | 10.2 / 15.1, 9.3 / 12.8, 9.7 / 12.8 |
| Zipf mode, 1 round | 10.6 / 22.6, 10.8 / 15.1, 10.5 / 14.3; 0.53 MB | 13.6 / 26.9, 13.6 / 19.8, 13.5 / 24.2; 0.55 MB |
| Median | 26.3 / 34.7, 25.9 / 30.9, 25.6 / 33.8; 3 rounds, 0.55 MB | 19.9 / 38.2, 19.2 / 27.4, 19.3 / 28.3; 2 rounds, 0.78 MB |
| `zipf`: load in million records/s; bytes per record | 20.1; 15.0 | 20.0; 13.9 |
| `uniform`, seed 14103: median and slowest of five modes after one warm-up | 2,591 and 2,602 | **3,344 and 4,075** |
| Its bytes; busiest node; memory growth; bytes per record | 2.28 GB; 6.8 MB; 27 MB; 22.0 | 2.27 GB; 7.6 MB; 36 MB; 23.7 |
| CSV load of 10^8 records: million records/s; acknowledgement p99 | 11.6; 152 | 12.9; 119 |
| The first mode after that load, without waiting for compaction | 478 | 2,152 |
| Ingest alone, acknowledgement p99 / maximum: healthy; worker killed; leader paused | not run | 13 / 19; 13 / 18; 1,427 / 1,493. Coordinator link 13.5% |

A first attempt at the release's `zipf` run was ended by the series' time limit before it had a result.

### T4, T5 and T8

These ran on `0bb95bf` only, with unlimited links and without a restart after the load. The seeds were 14110 to 14113, and each set had two timed queries.

| Data | Mode | Top-100 |
|---|---|---|
| `regional` (exponent 0.8) | 1.4 MB, 0.004%, 3 rounds, 46 ms | 5.5 MB, 0.017%, 2 rounds, 56 ms |
| Exponent 0.4, regional | 0.31%, 9 rounds, 763 ms | 0.85%, 9 rounds, 1,163 ms |
| Exponent 0.4, hash-routed | 0.16%, 4 rounds, 259 ms | 0.32%, 8 rounds, 468 ms |
| Exponent 0.4, shared | 0.001%, 1 round, 23 ms | 0.31%, 7 rounds, 790 ms |

T8 had seed 14105 and 100 queries per set. **Its answers are unchecked**: the three datasets were passed to one `bench-verify`, which refuses that. An untimed repeat of the two skewed datasets on another machine, with the same seeds, had only correct answers. With the larger default budget of 24 workers, the largest held 39 MB right after the load.

| p99 on 24 one-thread workers x 10^6 | Mode | Median | Mode, customer | Median, customer | Mode, window | Median, window |
|---|--:|--:|--:|--:|--:|--:|
| `zipf` | 4.7 | 7.7 | 5.8 | 8.5 | 7.4 | 9.8 |
| `hot-shard` | 5.1 | 6.9 | 6.7 | 7.9 | 8.4 | 10.7 |
| `hot-key` | 4.7 | 6.9 | 5.0 | 8.0 | 7.5 | 10.6 |

### Smaller runs on a shared machine

These used `0bb95bf` on four cores that other jobs also used, so times vary by a factor of 2. Every answer was checked.

| p50 on one worker, 10^8 records, 4 threads; three alternated runs | 0.1.0 | `0bb95bf` |
|---|---|---|
| Mode | 3.0, 1.6, 2.0 | 2.5, 2.0, 2.1 |
| Median | 5.2, 2.5, 3.0 | 2.6, 1.7, 1.8 |
| Mode, customer | 8.4, 4.7, 4.5 | 2.0, 1.9, 2.4 |
| Median, customer | 13.1, 6.4, 6.1 | 3.3, 2.9, 2.3 |
| Mode, window | 9.7, 7.1, 5.4 | 7.3, 6.9, 9.6 |
| Median, window | 8.9, 5.5, 4.4 | 9.2, 11.9, 13.9 |

| T14 on 32 workers, p50 | One day: mode, median | 30 days: mode, median | Coordinator's private memory; start |
|---|---|---|---|
| 1 day stored | 9.1, 14.7 | | 9 MB; 0.7 s |
| 60 days stored | 4.1, 8.2 | 21.4, 36.0 | 20 MB; 0.7 s |
| The same in 10x the batches | 6.6, not run | | 38 MB; 0.7 s |

The launcher's default of 256 MiB stays. On 24 `analyst` workers, 384 MiB left 64 instead of 88 files above 1 MB, but two runs of 400 queries showed no clear gain: p50 / p99 was 11.6 / 27 and 20.1 / 48,
against 12.6 / 31 and 12.6 / 33 with 256 MiB, and 8.6 / 22 and 9.9 / 23 in the release. At full size with 256 MiB, only 26 GB of the machine stayed available. A full-size run of T7 with 384 MiB was dropped for lack of time.

## Figures of release 0.1.0

These were not measured again. They are from setup S unless they name another.

| Setup | Hardware (AMD EPYC virtual machines) | Empty round, p50 / p99 |
|---|---|---|
| **Q** | one machine with 32 cores that runs nothing else (AVX2 only, where checked); median of three runs | 8.9 / 12.6 ms |
| **S** | one machine with 32 cores and AVX-512 on a shared host; one run | 9.8 / 14.8 ms while the host is quiet |
| **B** | 125 machines x 8 cores, one core per worker; round trips of 2 ms or more; one run | 35 / 47 ms |
| **A** | 100 machines x 2 cores, 10 workers each; one run, on an earlier commit | 29 / 49 ms |

### Where 1% ends

| Data | Mode | Top-100 |
|---|--:|--:|
| Exponent 0.2: shared, regional, hash-routed | 0.28%, 4.5%, 0.16% | 1.6%, 6.4%, 0.19% |
| 10^8 keys, exponent 0.4 | 0.0015% | 0.25% |
| 10,000 records per worker | 0.15% | 3.2% |
| 1,000 records per worker | 1.4% | 10% |
| Near-uniform keys | 7.1% | 7.1% (A) |

Twelve percentiles of a text column whose ranges are disjoint per shard, filtered to at most 9 of 100 shards, reported up to 9%.

The plot is from A.

![Latency and bytes against the Zipf exponent and the worker count](../docs/performance.svg)

### Other engines

Median of up to five alternated runs on S, in ms. `bench/targets.sh T10` and `T11` produce these tables.

| 64 x 10^6 records, same cores and links | shardstat | ClickHouse cluster | The same, tuned | Trino | DuckDB, no network | ClickHouse embedded, no network |
|---|--:|--:|--:|--:|--:|--:|
| Zipf mode | **6.4** | 18,176 | 245 | 881 | 176 | 299 |
| Zipf mode, URL keys | **6.3** | 56,352 | 816 | 3,550 | 544 | 1,212 |
| Median | **11.1** | 10,966 | 383 | 609 | 1,671 | 1,023 |
| Near-uniform mode | 334 | 43,556 | 865 | 1,557 | **305** | 595 |

| One worker, 10^8 records, 4 threads | shardstat | DuckDB | ClickHouse embedded | With URL keys: shardstat | DuckDB | ClickHouse embedded |
|---|--:|--:|--:|--:|--:|--:|
| Mode | 4.4 | 1,621 | 1,344 | 4.7 | 5,651 | 9,258 |
| Median | 6.4 | 2,417 | 2,144 | 6.6 | 3,152 | 2,122 |
| Mode, one customer | 7.4 | 114 | 765 | 6.7 | 1,302 | 2,511 |
| Median, one customer | 9.3 | 122 | 716 | 9.4 | 168 | 585 |
| Mode, window | 9.6 | 753 | 1,160 | 11.9 | 2,790 | 4,963 |
| Median, window | 4.7 | 1,096 | 792 | 7.5 | 1,521 | 1,225 |
| Mode, both | 5.7 | 52 | 391 | 6.7 | 670 | 1,729 |
| Median, both | 5.6 | 61 | 404 | 7.4 | 104 | 603 |

Where shardstat loses or leads by little:

- On near-uniform keys, DuckDB with all records in one process is faster, embedded ClickHouse is within 1.8x, and ClickHouse re-sharded by key at ingest within 2.6x.
- If the peers' tables are sorted by customer, the lead on one customer's queries is 2.0x to 3.6x.

### Growth

| Records on one worker (4 threads, `bench/targets.sh record-scaling`) | 10^6 | 10^7 | 10^8 |
|---|--:|--:|--:|
| Mode, median (ms) | 4.1, 7.7 | 5.0, 5.5 | 4.1, 7.0 |
| The same in a window (ms) | 5.4, 7.1 | 10.2, 11.2 | 9.3, 9.1 |
| Bytes per record and copy | 15.0 | 13.2 | 12.4 |
| Idle private memory after a restart (MB) | 4.0 | 4.3 | 4.7 |

From 10 to 1,000 workers (A), the mode goes from 23 to 29 ms and the median from 43 to 65 ms, and bytes grow in proportion to the workers.

### Byte counts

On 1,000 workers, `network_bytes` is 98.3% of the kernel's payload count for an empty query and 99.5% to 99.9% for the others (`bench/targets.sh network-bytes`). The difference, 2 to 6 KB a query, includes the HTTP
exchange and the snapshot's Raft entries. On an earlier commit, a shuffle that the links bound takes 3.72 s with the built-in limit and 3.86 s behind `tc`, which also counts packet headers (`bench/targets.sh bandwidth-limit`).

## Series 5: the worker's budget

`bab51e7` on the development machine (32 cores, AVX-512) while nothing else ran, with 1,000 workers x 10^6 records in `/dev/shm`. One run each, and every answer was right. Release 0.1.0 was not run there.

| Workload | `--memory` | p50 ms | p99 ms | Memory growth |
|---|---|--:|--:|--:|
| `uniform`, seed 9501: four modes | 256 MiB, the default | 2,793 | 2,883 | 35 MB |
| The same | 384 MiB | 2,454 | 2,661 | 31 MB |
| `analyst`, seed 9502: 1,000 queries of the mix during ingest | 384 MiB | 53 | 192 | 122 MB |

One segment per worker saves an eighth of the near-uniform mode, of which the sweep takes 1.8 s and the refinement 0.5 s. The mix's p99 is what 256 MiB gave on another machine, so the second segment does not explain its regression.
The default is unchanged.
