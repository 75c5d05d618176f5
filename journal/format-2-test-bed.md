# Segment format 2 on the test bed

The question was whether T1 to T14 still hold after the rewrite of storage, scans, scheduling and the catalog. Top-k became slower, and several targets remain unmeasured.

Each series had a fresh virtual machine with 32 AMD EPYC cores to itself, with the data in `/dev/shm`. **Every figure is one run**; three were planned, but the loads and the checks took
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
