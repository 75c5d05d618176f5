# The month on day files, against hourly segments

## The problem

The figures in [day-file-queries.md](day-file-queries.md) and [day-file-sums-and-percentiles.md](day-file-sums-and-percentiles.md) come from single runs on an overloaded machine,
on the dataset and the queries that the code was tuned on. They needed a check on new data, with the old and the new layout alternated on an idle machine.

## Method

The old side is `bb41b14` (hourly segments and day summaries), and the new side `5965f1b`. Both ran three times, alternately, on an idle 32-core AMD EPYC machine. Every answer was checked, and none was wrong.

```sh
shardstat bench --workload month --shards 1 --workers 2 --days 4 --records 400000000 --seed 41 --load-only --load-shard-concurrency 4
```

The new side built its day files once, after the retractions, with `--memory 16GiB`: 460 CPU s per day and copy. The queries had the flags of `bench/targets.sh` for setup D
(one thread, 4 GiB, pinned workers), and `--query-seed 41 --month-days 3`. The mix ran with `--evict --count 150 --warmups 3`, and the other queries with `--cold --count 1`.

## Results

| Month mix, ms | Old | New |
|---|---|---|
| p50 | 121, 130, 134 | 65, 63, 56 |
| p90 | 793, 1,081, 934 | 245, 266, 254 |
| p99 | 16,442, 15,893, 17,702 | 1,527, 1,757, 1,841 |
| Maximum | 23,786, 23,816, 24,927 | 22,667, 22,131, 21,878 |
| p90 of the windows of up to a day | 568, 598, 631 | 225, 235, 214 |

The old side ran the following queries only once or twice, while the other side was building, so those times are not from an idle machine.

| Query, ms | Old | New |
|---|---|---|
| Bill, all customers (the SQL differs between the sides) | 36,481, 38,944 | 691, 655, 654 |
| Bill, one customer | 5,522, 5,564 | 19, 20, 26 |
| Mode per customer | 30,166 | 1,083, 1,207, 1,173 |
| Top-3 per customer | 32,894 | 1,787, 1,941, 2,076 |
| p95 per customer | 12,215 | 1,295, 1,340, 1,314 |
| `unprunable_p95_or` | 4,610 | 280, 358, 362 |
| `unprunable_top100_or` | 7,514 | 383, 419, 445 |
| `unprunable_p95_latency_or` | 7,632 | 515, 543, 524 |
| `unprunable_sum_remainder` | 16,709 | 3,338, 3,671, 3,366 |
| `unprunable_p95_suffix` | 40,867 | 13,390, 13,228, 12,696 |

A record takes 50.2 bytes per copy, against 32.7.

## Wrong guesses

- **That an idle machine would give lower times.** The tuned dataset had a p99 of 0.96 s under load. The new seed has 1.5 to 1.8 s, and most single queries are slower too. The cause is not known; the seed and the processor both differ.
- **That no query would get slower.** A ranking of clients over more than a day, filtered by a size, an infix and a status, takes 22 s. The query of that class and filter took 16 to 18 s before.
  It is not profiled. The p99 of 150 queries is the second slowest, so it hides this one.
- **That one length of window would do.** Three days give no slope, so a proportional extrapolation counts the two cut days ten times. The next run needs at least ten days, and two lengths.

## Ten days

### Method

Commit `8812bef7` ran on setup D with ten days of 10^8 records, on **one** otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. There is **one run per seed** and month length, and it was **not alternated**
with an earlier release. The data, the seed and the machine differ from those above, so the two series give no ratio. The measured commit precedes [the ranking from the value cells](month-tuning.md#rare-dimensions).
Every answer was checked. None was wrong, and no query failed.

```sh
common=(--data-dir D --second-copy-dir SECOND --worker-bandwidth= --coordinator-bandwidth=)
# The load command ran twice, with the parent commit 3508cd0a.
SHARDSTAT_DAY_FILE_RECORDS=0 shardstat bench "${common[@]}" --worker-argument=--memory=22GiB --workers 2 --records 1000000000 \
  --seed 53 --load-only --load-shard-concurrency 6 --workload month --shards 1 --days 10
# The build was interrupted when the first worker's shardstat_store_pending_compactions reached 0.
SHARDSTAT_DAY_FILE_DELAY=0s shardstat bench "${common[@]}" --worker-argument=--memory=26GiB --skip-compaction-wait --queries idle --idle-duration 28m
SHARDSTAT_DAY_FILE_DELAY=2h shardstat bench "${common[@]}" --pin-workers --worker-argument=--threads=1 --worker-argument=--memory=4GiB \
  --skip-compaction-wait --queries month --evict --count 300 --warmups 3 --query-seed 53 --month-days 9
```

The first copy was built on a RAM disk and moved to the virtual disk for the queries; the second copy was then on the RAM disk. `--evict` empties the guest's page cache, but neither the worker's cache nor any of the host.
Which copy served each query was not recorded.
M3 to M5 ran with `--cold --warmups 0 --query-seed 53`, which also restarts the workers: M3 and M4 are medians of three executions, and M5 is one execution.

**No month was run.** A month had 9 days, or 3 for the slope. Each figure for 31 days is **extrapolated** by `bench/extrapolate.jq`: the time at 9 days, plus 22 times the growth per day from 3 to 9 days. Slopes are printed rounded.

### The mixes (M1, M2)

| Month mix, ms | Seed | 9 days | Per day | 31 days, extrapolated | CPU: 9 days | Per day | 31 days, extrapolated |
|---|--:|--:|--:|--:|--:|--:|--:|
| p50 | 53 | 54 | 1 | 77 | 42 | 1 | 57 |
| | 54 | 46 | 0 | 56 | 35 | 0 | 46 |
| p99 | 53 | 649 | 19 | **1,062** | 550 | 15 | 878 |
| | 54 | 338 | 12 | 607 | 325 | 13 | 618 |
| | 56 | 530 to 575 | | | | | |

Seed 56 ran only with 9 days. Its overall p99 was not kept; the range follows from its slowest queries and the next table.

**The extrapolated p99 is weak evidence.** The p99 of 300 queries is the fourth slowest. At 9 days that is a query of up to a day for both seeds, whose window does not grow with the month, so the slope is partly noise,
and the line does not show long windows overtaking it. In proportion to the days (31/9), which overstates fixed costs, the p99 of the long windows alone would be 0.9 to 1.8 s. M1's p99 is therefore undecided.
Its p90 for windows of up to a day meets 150 ms with two seeds of three, one of them by 1 ms.

| Windows, ms | Seed | Days of a month | Queries | p50 | p90 | p99 | Maximum | CPU p50 | CPU p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Over a day | 53 | 9 | 103 | 55 | 186 | 294 | 452 | 43 | 282 |
| Over a day | 53 | 3 | 103 | 43 | 153 | 304 | 314 | 31 | 287 |
| Over a day | 54 | 9 | 115 | 47 | 160 | 250 | 365 | 37 | 233 |
| Over a day | 54 | 3 | 115 | 39 | 141 | 248 | 266 | 29 | 222 |
| Over a day | 56 | 9 | 124 | 61 | 198 | 530 | 713 | 48 | 470 |
| Up to a day | 53 | 9 | 197 | 53 | 164 | 1,422 | 1,500 | 41 | 1,284 |
| Up to a day | 53 | 3 | 197 | 52 | 172 | 1,613 | 2,219 | 40 | 1,424 |
| Up to a day | 54 | 9 | 185 | 43 | 130 | 866 | 3,160 | 33 | 735 |
| Up to a day | 54 | 3 | 185 | 46 | 129 | 767 | 3,250 | 35 | 722 |
| Up to a day | 56 | 9 | 176 | 48 | 149 | 575 | 738 | 38 | 508 |
| M2, over a day | 55 | 9 | 293 | 37 | 117 | 245 | 308 | 29 | 234 |
| M2, up to a day | 55 | 9 | 7 | 118 | 194 | 194 | 194 | 103 | 161 |

M2 has no slope. In proportion to the days (30/9), its long windows **extrapolate** to 0.12 s at the median and 0.82 s at p99, within the goals of 0.4 s and 2 s.

| Class: p50 / maximum, ms | Seed 53, 9 days | 53, 3 days | 54, 9 days | 54, 3 days | 56, 9 days | M2: 55, 9 days |
|---|--:|--:|--:|--:|--:|--:|
| `bytes-10` | 53 / 228 | 45 / 194 | 60 / 176 | 66 / 224 | 84 / 151 | 45 / 196 |
| `bytes-100` | 89 / 275 | 65 / 358 | 37 / 170 | 50 / 193 | 60 / 226 | 63 / 222 |
| `client` | 77 / 1,500 | 80 / 2,219 | 108 / 3,160 | 66 / 3,250 | 71 / 216 |  |
| `count` | 16 / 79 | 16 / 76 | 17 / 183 | 18 / 59 | 14 / 74 | 10 / 23 |
| `flat` | 149 / 280 | 139 / 260 | 125 / 339 | 120 / 265 | 156 / 229 | 118 / 194 |
| `latency` | 94 / 287 | 72 / 304 | 86 / 244 | 136 / 193 | 77 / 229 |  |
| `mode` | 52 / 186 | 44 / 154 | 41 / 104 | 41 / 124 | 53 / 281 | 31 / 138 |
| `percentile` | 46 / 189 | 42 / 290 | 45 / 250 | 39 / 248 | 48 / 282 | 38 / 180 |
| `sum` | 62 / 124 | 58 / 139 | 43 / 152 | 37 / 96 | 42 / 284 | 25 / 66 |
| `top-10` | 47 / 186 | 48 / 280 | 37 / 142 | 39 / 148 | 53 / 196 | 27 / 145 |
| `top-100` | 47 / 221 | 39 / 199 | 45 / 232 | 43 / 198 | 68 / 188 | 48 / 237 |
| `top-1000` | 164 / 649 | 76 / 536 | 118 / 365 | 103 / 266 | 227 / 738 | 222 / 308 |

No query took more than 4 rounds.

### The slowest queries

These are the five slowest of seed 53, and the three slowest of seeds 54 and 56, with a month of 9 days. None was profiled.

| ms | Seed | Ranking | Window | Filter |
|--:|--:|---|---|---|
| 3,160 | 54 | Top-10 clients by bytes | 7.2 h, across midnight | `url LIKE '%/img/%'` |
| 1,500 | 53 | Top-1,000 clients | 2.1 h, across midnight | `url LIKE '%/css/%' AND status = 200` |
| 1,421 | 53 | Top-100 clients | 3.7 h | `url LIKE '%/api/%'` |
| 879 | 53 | Top-100 clients by bytes | 2.4 h | |
| 866 | 54 | Top-100 clients by bytes | 7.4 h | |
| 738 | 56 | Top-1,000 URLs | 2.9 h | |
| 713 | 56 | Top-1,000 URLs | 6.6 days | `cache_status = 'EXPIRED' AND url LIKE '%/video/%'` |
| 649 | 53 | Top-1,000 URLs | 1.6 h | `response_bytes >= 1849` |
| 575 | 56 | Top-1,000 URLs | 4.4 h | `status = 404` |
| 452 | 53 | Top-1,000 URLs | 9 days | `url LIKE '%/js/%'` |
| 365 | 54 | Top-1,000 URLs | 6.9 days | `url LIKE '%/img/%' AND response_bytes >= 7588`, and one customer |

The five slowest rank clients over a few hours, which is [a known miss](month-tuning.md#what-stands-in-the-way). No window of over a day took more than 713 ms,
but 900 queries are too few to exclude the rare rankings that larger samples extrapolate to 10 to 21 s.

### The bill, all customers and unprunable filters (M3 to M5)

| Query, ms | 9 days | Per day | 31 days, extrapolated | CPU: 9 days | Per day | 31 days, extrapolated | Goal |
|---|--:|--:|--:|--:|--:|--:|--:|
| `bill_all` | 948 | 77 | 2,641 | 912 | 76 | 2,581 | 5,000 |
| `bill_customer` | 41 | 3 | 98 | 37 | 3 | 94 | 300 |
| `month_customer_mode` | 909 | 68 | 2,408 | 830 | 63 | 2,222 | 3,000 |
| `month_customer_top3` | 1,389 | 123 | **4,092** | 1,283 | 116 | 3,838 | 3,000 |
| `month_customer_p95` | 928 | 62 | 2,282 | 903 | 60 | 2,230 | 3,000 |
| `unprunable_p95_or` | 233 | 6 | 359 | 210 | 5 | 329 | 6,000 |
| `unprunable_top100_or` | 398 | 26 | 966 | 367 | 24 | 894 | 6,000 |
| `unprunable_p95_suffix` | 10,683 | 1,023 | **33,186** | 10,433 | 1,011 | 32,664 | 6,000 |
| `unprunable_totals_suffix` | 9,731 | 903 | **29,605** | 9,473 | 897 | 29,216 | 6,000 |
| `unprunable_sum_remainder` | 1,672 | 67 | 3,145 | 1,643 | 66 | 3,096 | 6,000 |
| `unprunable_p95_latency_or` | 305 | 6 | 445 | 278 | 5 | 394 | 6,000 |

The top-3 and both suffix queries miss their goals, and are bound by CPU time. The suffix misses already at 9 days. One shard sends no bill, so M3's limit of 200 MB per worker was not measured.

### Size and build (M7)

The first worker's directory had 57,477,027,816 bytes, or **57.5 per record**. That worker used 5,492 CPU s to build ten day files, or **549 s a day**, while the other worker built its own.
It had `--memory 26GiB` and a RAM disk, so this does not test the goal of 1 GiB.
