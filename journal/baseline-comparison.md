# The baseline against later commits

The question was what the work after the tag `baseline` (`ac240a3`) gained and cost on the test bed: 1,000 workers x 10^6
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

**The unlimited CSV load became 19% slower**, in all three pairs. The cause was not investigated. Free memory stayed at or above 32 GB, so these runs say nothing about overload.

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
