# The baseline against later commits

The question was what the work after the baseline (`ac240a3`) gained and cost on the test bed: 1,000 workers x 10^6
records, three coordinators, 100 Mbit/s per worker and 10 Mbit/s per coordinator.

All processes shared one otherwise idle virtual machine with 32 AMD EPYC cores and about 128 GB of RAM. **Data was in
`/dev/shm`, so no figure includes a disk's `fsync`.** The two commits ran alternately, baseline first, three times. Each used its own `bench` and
loaded its own data, with the same seeds. Every answer was checked, except where a row says "unchecked". No checked answer was wrong, and none of those runs had an error.

Latencies are p50 / p99 / maximum in ms. Bytes are the median query's. "Busiest node" counts sent plus received bytes, and "memory" is
the largest growth of a worker's private memory during the set. `jq -rf bench/summarize.jq REPORT` prints these figures from a `--json` report.

## Integer keys: `ac240a3` against `92577c8`

```sh
# once per commit
shardstat bench --data-dir /dev/shm/zipf --workload zipf --workers 1000 --seed 7001 --load-by-shard --load-only
# for N in 1 2 3
shardstat bench --data-dir /dev/shm/zipf --query-seed 710$N --queries empty,mode,median --count 300 --warmups 40
shardstat bench --data-dir /dev/shm/ingest$N --workers 1000 --seed 720$N --records 100000 --load-by-shard --csv \
  --queries idle --idle-duration 20s --ingest-rate 1000 --ingest-batch-rows 4000
# once; the first line also with "mode --method shuffle" and "median --method bisection"
shardstat bench --data-dir /dev/shm/zipf --queries mode --method tput --count 2 --warmups 1
shardstat bench --data-dir /dev/shm/uniform --workload uniform --workers 1000 --seed 7301 --load-by-shard --queries mode --count 3 --warmups 1
shardstat bench --data-dir /dev/shm/uniform --queries mode --count 1 --warmups 0 --append-percent 1
```

### Zipf mode and median (T3, T6)

| Set | Commit | Run 1 | Run 2 | Run 3 | Rounds | Bytes | Coordinator | Busiest node | Memory |
|---|---|---|---|---|---|---|---|---|---|
| empty | baseline | 11.6 / 16.8 / 26 | 10.7 / 14.7 / 16 | 12.3 / 16.8 / 21 | 1 | 129 kB | 0.2 kB | 24 kB | 5.2-5.4 MB |
| | `92577c8` | 9.5 / 13.3 / 27 | 8.5 / 12.5 / 15 | 9.4 / 14.0 / 15 | 1 | 130 kB | 0.2 kB | 23 kB | 13.4-14.5 MB |
| mode | baseline | 15.8 / 23.0 / 30 | 15.4 / 21.4 / 29 | 16.5 / 22.9 / 42 | 1 | 533 kB | 0.2 kB | 52 kB | 4.1-4.4 MB |
| | `92577c8` | 11.5 / 16.1 / 18 | 10.3 / 14.3 / 15 | 11.9 / 17.4 / 21 | 1 | 535 kB | 0.2 kB | 51 kB | 13.6-14.8 MB |
| median | baseline | 36.7 / 45.7 / 49 | 34.7 / 41.3 / 42 | 37.4 / 44.9 / 49 | 4 | 684 kB | 0.3 kB | 124 kB | 1.2 MB |
| | `92577c8` | 30.1 / 38.3 / 42 | 26.1 / 34.4 / 37 | 32.0 / 40.6 / 45 | 3 | 610 kB | 0.2 kB | 116 kB | 4.1 MB |

Both commits meet both targets. No query took more rounds than the median one. Only the lognormal value distribution was run.

The reference algorithms on `92577c8`, two timed queries each:

| Method | Latencies | Rounds | Bytes | Coordinator | Busiest node | Memory |
|---|---|---|---|---|---|---|
| mode, `tput` | 26, 65 | 3 | 434 kB | 0.3 kB | 73 kB | 6.2 MB |
| mode, `shuffle` | 9,488, 9,652 | 11 | 4.42 GB | 1.2 kB | 13.7 MB | 29.8 MB |
| median, `bisection` | 417, 438 | 65 | 7.98 MB | 2.4 kB | 1.48 MB | 14.6 MB |

TPUT sends 19% fewer bytes than the planner on this dataset, in three rounds instead of one.

### Ingest and the coordinator link (T12, T9)

The paced writer offers 4 million CSV records/s in 1,000 batches/s through the limited links for 20 s. The load before it is 10^8 CSV records on unlimited links.

| Figure | Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Paced, million records/s | baseline | 3.881 | 3.835 | 3.861 |
| | `92577c8` | 3.998 | 3.999 | 4.000 |
| Paced, acknowledgement | baseline | 35.7 / 216 / 3,886 | 35.2 / 1,093 / 2,068 | 36.0 / 338 / 3,996 |
| | `92577c8` | 35.6 / 47.9 / 71 | 36.4 / 49.3 / 90 | 35.4 / 47.2 / 69 |
| Paced, share of the busiest coordinator link | baseline | 17.1% | 16.6% | 17.5% |
| | `92577c8` | 12.5% | 12.5% | 12.5% |
| Paced, memory in MB | baseline | 26.2 | 24.9 | 27.4 |
| | `92577c8` | 21.9 | 21.5 | 21.0 |
| Load, million records/s | baseline | 17.9 | 19.0 | 17.7 |
| | `92577c8` | 14.5 | 14.8 | 14.4 |

**The unlimited CSV load became 19% slower**, in all three pairs. A longer load is not ([test-bed-overheads.md](test-bed-overheads.md)). Free memory stayed at or above 32 GB, so these runs say nothing about overload.

### Near-uniform keys (T7)

One run per commit, with three timed queries.

| Commit | Median / maximum | Rounds | Bytes | Coordinator | Busiest node | Memory |
|---|---|---|---|---|---|---|
| baseline | 6,447 / 6,755 | 8 | 2.318 GB | 41 kB | 7.9 MB, 1.7x the mean | 28.8 MB |
| `92577c8` | 4,102 / 4,226 | 9 | 2.333 GB | 41 kB | 7.3 MB, 1.6x the mean | 39.8 MB |

`92577c8` **misses** 3 s, 32 MB of memory, and T9's 10 kB per query on the coordinator link. The baseline's run lost more CPU time to other virtual
machines (240 s against 34 s), which may overstate the gain. After 1% more records, one repeated query took 563 ms on `92577c8`;
it is unchecked, because the 70 s timeout of the command ended during the check.

## The analyst mix: `ac240a3` against `53454d1`

```sh
# for N in 1 2 3, with a new load for each commit and run
shardstat bench --data-dir /dev/shm/analyst --workload analyst --workers 1000 --seed 800$N --load-by-shard --load-only
run="shardstat bench --data-dir /dev/shm/analyst --query-seed 810$N --ingest-rate 1000 --warmups 40"
$run --queries empty,analyst --count 200      # baseline
$run --queries analyst --count 1000           # this and the following: 53454d1
$run --queries empty,top-1000:mix --count 50 --warmups 12
$run --queries analyst --count 120 --concurrency 40 --burst
$run --queries analyst --count 150 --fault pause --fault-target driver
```

The series had a fixed duration, and took longer than estimated. **`53454d1` therefore has two runs of the mix instead of three**, one of the bursts, and
four of the nine faults. The baseline ran 200 queries instead of 1,000, so its p99 is its third slowest query, and the two commits' byte counts cover different queries.

### During 1,000 batches/s (T1)

| Commit | Run | Queries | Latency | Rounds, p50 / maximum | Bytes | Coordinator | Busiest node | Memory | Acknowledgement |
|---|---|---|---|---|---|---|---|---|---|
| baseline | 1 | 200 | 80 / 401 / 423 | 2 / 4 | 869 kB | 4.8 kB | 180 kB | 17.0 MB | 15 / 178 / 318 |
| | 2 | 200 | 102 / 408 / 445 | 3 / 4 | 1,068 kB | 5.0 kB | 202 kB | 19.3 MB | 17 / 202 / 337 |
| | 3 | 200 | 89 / 345 / 418 | 2 / 4 | 997 kB | 4.8 kB | 201 kB | 26.0 MB | 15 / 173 / 278 |
| `53454d1` | 1 | 1,000 | 51 / 169 / 234 | 2 / 4 | 1,012 kB | 2.9 kB | 193 kB | 45.1 MB | 12 / 69 / 205 |
| | 2 | 1,000 | 53 / 199 / 328 | 2 / 4 | 1,076 kB | 3.1 kB | 202 kB | 40.3 MB | 13 / 78 / 207 |

The baseline misses the p99 of 250 ms, and `53454d1` meets it with about twice the memory growth. Its run 2 lost 876 s of CPU time to other virtual
machines, and no other run more than 293 s. During ingest the baseline's empty round took 15.7 / 23.8, 16.0 / 22.0 and 15.5 / 22.3 ms; that of `53454d1` was not recorded.

- **Top-1,000**, 50 queries: p50 294 and p99 455 ms in run 1, 318 and 460 ms in run 3. The goal is 600 ms. Both are unchecked, because a timeout of 100 s ended the check.
- **Three bursts of 40**, run 1: median 4.25 s, maximum 4.37 s, a **miss** of 3 s. Memory grew by 74 MB, the median query put 14 kB on the coordinator link, and acknowledgements took 212 / 1,522 / 2,355 ms.

### With a fault (T2)

One run of 150 queries each on `53454d1`, so the p99 is the second slowest query. The goal is twice run 1's healthy 169 ms plus 50 ms, or 388 ms.

| Fault | Latency | Acknowledgement | Result |
|---|---|---|---|
| driver killed | 53 / 204 / 249 | 11 / 79 / 228 | met |
| driver paused | 53 / 339 / 340 | 10 / 73 / 1,508 | met |
| driver 20x slower | 63 / 480 / 599 | 10 / 76 / 209 | **missed** |
| leaf paused | 53 / 179 / 343 | 11 / 93 / 1,506 | met |

The three aggregator faults and the killed and slow leaf were not run here; see also [separate-machines.md](separate-machines.md).

## Footprint (T13)

| Figure | Baseline | `92577c8` (integer keys), `53454d1` (URL keys) |
|---|---|---|
| Bytes per record and copy, Zipf | 15.0 | 15.0 |
| The same with 10^5 records per worker | 16.9 | 16.9 |
| The same, uniform keys | 22.0 | 22.0 |
| The same, analyst | 31.0, 31.0, 31.0 | 31.1, 31.1, 31.0 |
| Largest idle worker in MB, Zipf: after the load; reopened | 7.4; 3.7, 3.3, 3.3 | 8.8; 3.8, 3.4, 3.3 |
| The same after the analyst load | 12.2, 10.0, 11.8 | 13.5, 13.4, 13.6 |
| Start of 1,000 workers with Zipf data, in s | 2.9, 2.5, 2.7 | 2.7, 2.2, 2.5 |
| Analyst load, the whole command, in s | 160, 133, 125 | 132, 145, 117 |

## Later commits

These changes came after both series, and none of the figures above includes them: `d49bea7` (the pilot and the verifiers of near-uniform
keys), `0f4d521` (a bound on heap growth), `7e766a3` (replacing a slow driver) and `631737e` (fewer extents sent to a driver).

## The analyst mix at a80fb4a

One run on the shared 32-core machine, seed 4417, 1,000 queries during 1,000 batches/s: p50 53.3 ms, p99 130.0 ms, at most 162.9 ms, no wrong answer. The median query moved 1.11 MB,
of which 2.4 KB on the coordinator's link. The acknowledgement p99 was 45.7 ms, and the largest worker grew by 37.5 MB.

## The final code

These series measure `df4efbb` on one otherwise idle machine with 32 AMD EPYC cores and 125 GiB of RAM, with data in `/dev/shm`. The two commits of a series
ran alternately, the older one first, three times, each with its own `bench` and the same seeds. Every answer was checked: none was wrong, and no query failed.
Units are as above, and the report of each command was written with `--json`. The series on near-uniform keys is an exception: it did not alternate, and one run timed out.

### Bursts and top-100: `9ca13c8` against `df4efbb`

```sh
# once, with 9ca13c8
shardstat bench --data-dir /dev/shm/analyst --workload analyst --workers 1000 --seed 8801 --load-by-shard --load-only
# before each of the two commands below, because ingest changes the directory; segments are immutable
rm -rf /dev/shm/copy && cp -al /dev/shm/analyst /dev/shm/copy
(cd /dev/shm/analyst && find . -type f ! -name '*.segment' -print0 | xargs -0 cp -p --parents --remove-destination -t /dev/shm/copy)
# for N in 1 2 3
run="shardstat bench --data-dir /dev/shm/copy --query-seed 881$N --ingest-rate 1000"
$run --queries analyst --count 200 --concurrency 40 --burst --warmups 40
$run --queries top-100:window --count 60 --warmups 20
```

Each run has five bursts of 40. A burst lasts until its last query ends.

| Commit | Run | Burst, p50 / maximum | Query latency | Bytes | Coordinator in kB, p50 / mean / maximum | Memory | Acknowledgement |
|---|---|---|---|---|---|---|---|
| `9ca13c8` | 1 | 4,657 / 5,004 | 2,973 / 4,931 / 5,004 | 1,125 kB | 18.7 / 20.4 / 72.0 | 83.1 MB | 131 / 904 / 2,118 |
| | 2 | 1,978 / 2,159 | 1,375 / 2,156 / 2,159 | 908 kB | 10.1 / 13.6 / 51.6 | 75.8 MB | 62 / 412 / 814 |
| | 3 | 2,405 / 2,771 | 1,619 / 2,704 / 2,769 | 1,383 kB | 16.4 / 15.8 / 73.9 | 76.8 MB | 82 / 635 / 1,077 |
| `df4efbb` | 1 | 1,547 / 2,057 | 841 / 2,049 / 2,056 | 1,019 kB | 1.0 / 3.3 / 26.5 | 36.9 MB | 32 / 150 / 303 |
| | 2 | 1,432 / 1,650 | 826 / 1,637 / 1,650 | 790 kB | 0.6 / 2.6 / 71.7 | 29.5 MB | 33 / 144 / 247 |
| | 3 | 1,489 / 1,573 | 837 / 1,540 / 1,573 | 1,384 kB | 1.0 / 1.7 / 14.6 | 32.9 MB | 32 / 136 / 255 |

Every burst of `df4efbb` ended within the goal of 3 s. Its mean query is below T9's 10 kB on the coordinator link, but **the largest is above it in every run**,
and in run 2 above that of `9ca13c8`. Acknowledgements during bursts exceed T12's p99 of 100 ms on both commits.

Run 1 of `9ca13c8`, the first after the load, lost 98 s of CPU time to other virtual machines, and no other run more than 2 s. Its figures may overstate the gain;
in runs 2 and 3 the median burst became 28% and 38% shorter.

The top-100 of a window has 60 queries per run, so its p99 is the slowest query. The median and the maximum were 3 rounds in every run.

| Commit | Run | Latency, p50 / maximum | Bytes | Coordinator | Busiest node | Memory | Acknowledgement |
|---|---|---|---|---|---|---|---|
| `9ca13c8` | 1 | 127 / 365 | 5.29 MB | 3.1 kB | 538 kB | 21.6 MB | 16 / 55 / 94 |
| | 2 | 122 / 241 | 5.29 MB | 3.1 kB | 538 kB | 21.0 MB | 16 / 54 / 79 |
| | 3 | 117 / 334 | 5.28 MB | 3.2 kB | 537 kB | 20.9 MB | 15 / 54 / 87 |
| `df4efbb` | 1 | 112 / 134 | 5.27 MB | 3.1 kB | 527 kB | 18.4 MB | 15 / 49 / 64 |
| | 2 | 119 / 133 | 5.27 MB | 3.1 kB | 528 kB | 19.1 MB | 15 / 51 / 73 |
| | 3 | 109 / 127 | 5.26 MB | 3.1 kB | 527 kB | 18.6 MB | 15 / 47 / 67 |

The slowest query became faster in every pair. The ranges of the p50 overlap.

### The analyst mix: `ac240a3` against `df4efbb`

```sh
# for N in 1 2 3, with a new load for each commit and run
shardstat bench --data-dir /dev/shm/analyst --workload analyst --workers 1000 --seed 882$N --load-by-shard --load-only
shardstat bench --data-dir /dev/shm/analyst --query-seed 883$N --queries analyst --count 300 --ingest-rate 1000 --warmups 40
```

Both commits ran the same 300 SQL statements in each pair.

| Commit | Run | Latency | Rounds, p50 / maximum | Bytes | Coordinator | Busiest node | Memory | Acknowledgement | Load command | Idle worker after the load |
|---|---|---|---|---|---|---|---|---|---|---|
| baseline | 1 | 125 / 490 / 595 | 2 / 4 | 1,485 kB | 5.0 kB | 249 kB | 31.5 MB | 19 / 210 / 360 | 197 s | 11.7 MB |
| | 2 | 108 / 402 / 465 | 2 / 4 | 1,381 kB | 4.9 kB | 244 kB | 24.7 MB | 17 / 202 / 333 | 141 s | 10.5 MB |
| | 3 | 96 / 367 / 441 | 3 / 4 | 1,025 kB | 4.6 kB | 196 kB | 28.9 MB | 16 / 186 / 292 | 135 s | 10.9 MB |
| `df4efbb` | 1 | 51 / 164 / 245 | 2 / 4 | 1,422 kB | 2.5 kB | 216 kB | 24.1 MB | 12 / 69 / 172 | 138 s | 16.0 MB |
| | 2 | 51 / 157 / 178 | 2 / 4 | 1,354 kB | 2.6 kB | 210 kB | 23.5 MB | 12 / 70 / 132 | 139 s | 13.8 MB |
| | 3 | 46 / 127 / 144 | 2 / 4 | 979 kB | 2.3 kB | 172 kB | 22.4 MB | 11 / 53 / 91 | 129 s | 14.7 MB |

`df4efbb` meets T1's p99 of 250 ms in every run, and the baseline in none. The largest idle worker after the load has 3 to 4 MB more than the baseline's.
The baseline's run 1 lost 263 s of CPU time to other virtual machines, load included, and no other run more than 5 s.

### Zipf mode and median: `ac240a3` against `df4efbb`

```sh
# once per commit
shardstat bench --data-dir /dev/shm/zipf --workload zipf --workers 1000 --seed 8841 --load-by-shard --load-only
# for N in 1 2 3
shardstat bench --data-dir /dev/shm/zipf --query-seed 885$N --queries empty,mode,median --count 300 --warmups 40
```

| Set | Commit | Run 1 | Run 2 | Run 3 | Rounds | Bytes | Coordinator | Busiest node | Memory |
|---|---|---|---|---|---|---|---|---|---|
| empty | baseline | 10.5 / 14.0 / 14 | 10.8 / 15.0 / 26 | 12.3 / 16.2 / 19 | 1 | 129 kB | 0.2 kB | 24 kB | 5.1-5.3 MB |
| | `df4efbb` | 8.9 / 12.6 / 15 | 8.9 / 12.7 / 19 | 9.1 / 12.1 / 14 | 1 | 125 kB | 0.2 kB | 20 kB | 10.4-11.2 MB |
| mode | baseline | 14.9 / 20.9 / 28 | 15.7 / 20.6 / 25 | 16.5 / 24.0 / 27 | 1 | 533 kB | 0.2 kB | 52 kB | 4.3-4.5 MB |
| | `df4efbb` | 11.0 / 14.3 / 19 | 10.9 / 14.2 / 15 | 11.2 / 15.0 / 16 | 1 | 528-529 kB | 0.2 kB | 47 kB | 9.7-10.2 MB |
| median | baseline | 35.0 / 40.3 / 42 | 34.7 / 40.6 / 42 | 34.1 / 40.6 / 43 | 4 | 682 kB | 0.3 kB | 124 kB | 1.2 MB |
| | `df4efbb` | 27.7 / 34.6 / 42 | 26.8 / 33.5 / 40 | 26.7 / 33.4 / 40 | 3 | 543 kB | 0.2 kB | 96 kB | 3.7 MB |

`df4efbb` has the lower p50 and p99 in every pair, and **two to three times the memory growth**. The baseline's run 3 lost 9 s of CPU time to other
virtual machines, and no other run more than 2 s.

### Near-uniform keys: `ac240a3` against `df4efbb`

```sh
# once per commit
shardstat bench --data-dir /dev/shm/uniform --workload uniform --workers 1000 --seed 8861 --load-by-shard --load-only
# three times, each on a new copy as above
shardstat bench --data-dir /dev/shm/copy --queries mode --count 3 --warmups 1
```

**The commits did not alternate.** `df4efbb` rejects the baseline's `state.db` (format version 0), so it ran afterwards with its own load, on a new virtual machine of the same type.

| Commit | Run | The three latencies | Rounds | Bytes | Coordinator | Busiest node | Memory | CPU time lost to other virtual machines |
|---|---|---|---|---|---|---|---|---|
| baseline | 1 | 6,769, 6,792, 7,283 | 8 | 2.384 GB | 41.4 kB | 11.8 MB | 24.3 MB | 27 s |
| | 2 | 6,424, 6,455, 6,526 | 8 | 2.384 GB | 41.4 kB | 11.8 MB | 25.0 MB | 11 s |
| | 3 | 6,612, 6,656, 6,842 | 8 | 2.385 GB | 41.3 kB | 11.8 MB | 28.4 MB | 13 s |
| `df4efbb` | 1 | 4,035, 4,279, 4,834 | 9 | 2.303 GB | 10.5 kB | 7.0 MB | 22.2 MB | 8 s |
| | 2 | 3,971, 3,996, **10,355** | 9 | 2.302 GB | 10.5 kB | 7.0 MB | 36.8 MB | 16 s |
| | 3 | no report | | | | | | 24 s |

`df4efbb` **misses** T7's 3 s and T9's 10 kB in both complete runs, and 32 MB of memory in run 2. The cause of the query that took 10.4 s was not investigated.
Run 3 exceeded the command's timeout of 100 s; the other five runs took 89 to 96 s, including the check.

### Near-uniform keys: `9ca13c8` against `a941d51`

Alternated on one otherwise idle machine, seed 27051, `--queries mode --count 4 --warmups 3`, all checked. Latencies in ms:

| Commit | Run 1 | Run 2 | Run 3 | Memory |
|---|---|---|---|---|
| `9ca13c8` | 3,781, 3,906, 3,960, 3,982 | 4,095, 4,199, 4,231, 4,482 | 3,615, 3,639, 3,693, 3,777 | 22.6 to 24.1 MB |
| `a941d51` | 3,930, 4,044, 4,240, **7,105** | 3,734, 3,903, 3,992, 3,996 | 3,728, 3,748, 3,901, **6,862** | 23.3 to 26.6 MB |

The medians are equal, so the 2.7 s of the shared machine came from that machine. Both outliers sent a new driver its view, and their rounds began 270 to 420 ms late and had 35 and 128 hedges. That suggests that a late ping
started a second driver, and that both swept at once; it was not confirmed. Only the later commit had outliers, and it also lost more CPU time to other virtual machines (31 to 61 s against 6 to 46 s), so a regression is neither shown nor excluded.
The next design to try is a longer ping timeout for a driver that has started an exchange.

## The targets at 2a5e435

One run each on the shared machine, all checked, without a wrong answer or an error. The analyst runs have seed 27041, 1,000 batches/s and 40 warm-ups, and each started from a new copy of the data.

| Run | Queries | Latency | Acknowledgement |
|---|--:|---|---|
| The mix | 1,000 | 43 / 114 / 145 | 11 / 45 / 132 |
| Five bursts of 40 | 200 | 1,567 a burst, 1,851 at most | 42 / 141 / 292 |
| Top-1,000 | 60 | 370 / 548 / 548 | 16 / 70 / 120 |
| Driver killed; paused; slow | 300 each | 61 / 158 / 230; 58 / 172 / 273; 59 / 197 / 573 | at most 1,524 |
| Aggregator killed; paused; slow | 300 each | 54 / 146 / 185; 55 / 143 / 208; 56 / 179 / 238 | at most 1,529 |
| Leaf killed; paused; slow | 300 each | 51 / 135 / 197; 53 / 131 / 196; 49 / 135 / 185 | at most 1,518 |
| One day stored: mode; median | 200 each | 13.5 / 17.6 / 23; 32.2 / 40.5 / 42 | |
| Sixty days stored, one read | 100 each | 12.9 / 16.5 / 35; 31.2 / 38.1 / 40 | |
| Sixty days stored, thirty read | 100 each | 66 / 87 / 90; 117 / 315 / 319 | |
| 4.0 million CSV records/s for 20 s | | | 36 / 49 / 77 |
| 1,000 batches/s with the leader paused; a worker paused | | | at most 822; 1,513 |
| 10^8 CSV records, `--load-throttled --batch-rows 4000 --load-concurrency 2000` | | 10.7 million records/s | 68 / 1,097 / 2,579 |

## The analyst mix: `9ca447d` against `3986aee`

Alternated on a Zen 3 machine that ran nothing else: seeds 28031 and 28032, 150 checked queries a run, 1,000 batches/s, each run on a new copy. p99 in ms by run, and the most bytes of any query on the coordinator's link:

| Commit | Healthy | Driver paused | Driver killed | Coordinator |
|---|---|---|---|--:|
| `9ca447d` | 168, 133, 138 | 241, 219, 223 | 158, 137, 143 | 9.4 kB |
| `3986aee` | 188, 139, 134 | 229, 196, 211 | 153, 144, 126 | 5.6 kB |

Copying views between drivers costs no latency that these runs show. On the shared Zen 5 machine, `3986aee` with seeds 28021 and 28022, one checked run each:

| Run | Queries | Latency | Acknowledgement | Coordinator, at most |
|---|--:|---|---|--:|
| The mix | 1,000 | 42 / 110 / 138 | 11 / 47 / 120 | 4.6 kB |
| Five bursts of 40 | 200 | 1,164 a burst, 1,375 at most | 31 / 129 / 231 | 4.8 kB |
| Driver slow | 300 | 42 / 111 / 206 | 11 / 44 / 137 | 4.7 kB |
| Top-1,000 | 60 | 311 / **953** / 953 | 13 / 91 / 267 | 27.9 kB with the result |

## The analyst mix: `ac240a3` against `3e2b175`

Alternated on a machine that ran nothing else, but whose host did: 1,000 x 500,000 records, seeds 29051 and 29052, 200 checked queries a run, 1,000 batches/s.

| Commit | p50 / p99, by run | CPU seconds lost to other virtual machines | Coordinator, at most |
|---|---|---|--:|
| baseline | 104 / 333, 86 / 244, 125 / 309 | 219, 80, 313 | 13 kB |
| `3e2b175` | 55 / 123, 46 / 105, 61 / 146 | 43, 5, 94 | 5.3 kB |

The baseline lost more CPU time, which may overstate the gain. Its quietest run still has a higher p99 than the busiest of `3e2b175`.

## All targets at d86011b and 419b8d6

One run each on the shared machine, all checked, without a wrong answer or an error. The commits differ in [percentiles of disjoint ranges](percentiles.md#disjoint-ranges), whose miss the first series exposed.
The host was busier during the second: its mix lost 302 s of CPU time, and its medians 744 s. Bisection, which the change does not touch, took 335 ms in the first series and 569 ms in the second.

| Run | Queries | d86011b, seeds 29021 to 29048 | 419b8d6, seeds 30021 to 30043 |
|---|--:|---|---|
| The mix | 1,000 | 48 / 118 / 253 | 63 / 145 / 383 |
| Top-1,000 | 100 | 302 / 596 / **620** | 380 / 574 / **744** |
| Five bursts of 40 | 200 | 1,169 a burst, 1,326 at most | 1,482 a burst, 1,582 at most |
| p99 with the driver killed, paused, slow | 200 each | 94, 104, 107 | 157, 157, 117 |
| The same for an aggregator | 200 each | 95, 106, 125 | 122, 139, 130 |
| The same for a leaf | 200 each | 99, 91, 98 | 112, 125, 128 |
| Longest acknowledgement during those faults | | 1,526 | 2,801 (leaf paused) |
| Median, log-normal: unfiltered; the mix's filters | 300 each | 25 / 30; 32 / 71 | 36 / 49; 45 / 83 |
| Bimodal | 300 each | 16 / 20; 30 / 67 | 24 / 34; 39 / 72 |
| Distinct | 300 each | 60 / 66; 97 / 239 | 73 / 86; 128 / 302 |
| Disjoint | 300 each | **152 / 171**; 146 / 282 | 49 / 56; 224 / 348 |

The acknowledgement of 2,801 ms is close to the limit of 3 s, and was not investigated. The filtered disjoint medians are slower in the second series, though faster in all three alternated pairs of percentiles.md. They wait for a few single-threaded workers, so the busy host is the likely cause; that was not confirmed.

| Run, at d86011b only | Queries | Result |
|---|--:|---|
| Empty; Zipf mode | 300 each | 9.8 / 14.8 / 17; 11.5 / 17.1 / 26 |
| Regional top-100 | 30 | 55 / 60 / 60 and 6.1 MB; TPUT takes 315 ms and 23.9 MB |
| Near-uniform mode, no warm-up | 20 | 2,055 at p50; 3,170 for the first, and at most 2,190 for the others |
| The same after 1% more records | 1 | 360, 55 MB |
| p99 of a windowed mode, the worst ratio of seven sets: balanced; hot shard; hot key | 100 each | 36; 43; 47 |
| One day stored; sixty stored and one read; thirty read, p50 of mode and median | 100 each | 11.8, 28.2; 10.6, 27.1; 56.7, 102.8 |
| 10^8 CSV records through the limited links | | 11.7 million records/s, acknowledged in 87 / 127 / 210 |
| Longest acknowledgement with a worker killed, paused; the leader killed, paused | | 19, 1,508; 1,005, 821 |

### A coordinator's memory and the number of batches

With 60,000 extents, a restarted coordinator had 121 MB resident after 60,000 batches, and 310 MB after 600,000. An earlier commit had shown 152 and 134 MB, from which we had concluded too much.
Heap profiles at df51f95 and 419b8d6, of all three coordinators after a restart:

| Workers | Batches | Resident, MiB | Live heap, MiB | Of that, the log |
|--:|--:|---|---|--:|
| 16 | 60,000 | 73 to 104 | 38 to 41 | 6 |
| 16 | 600,000 | 118 to 141 | 45 to 54 | 12 |
| 1,000 | 600,000 | 259 to 294 | 56, 62 and 112 | 17 |

The restored extents take 21 to 30 MiB in every row. The log grows with batches until it is compacted, at twice the 8 MiB that it retains. The 112 includes 52 MiB of bbolt's pooled pages.
The rest is garbage: in the last row, encoding the log again allocated 136 MiB, and a checkpoint 134 MiB. Both are bounded, but more than 600,000 batches were not run.
Sizing the log's buffer in advance would remove most of the first; it was not tried.
