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
