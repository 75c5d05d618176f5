# Analysts' questions beside DuckDB and PostgreSQL

## Problem

Ordinary questions should run unchanged, equal PostgreSQL, and be no slower than DuckDB on the same cores. The first comparison was made by hand, and could not be repeated.

## Speed

`bench/questions` has DuckDB generate a month of 10^7 requests of 3,000 customers, copies them into a cluster of two workers, and confines all processes to four cores.
Where DuckDB's own form is faster or its `mode` breaks ties otherwise, it gets other SQL. All answers agreed. Medians of five alternating runs on a shared machine, so
CPU time is the steadier figure.

| Question | Rows | shardstat, ms (range) | DuckDB, ms (range) | shardstat CPU, ms | DuckDB CPU, ms |
|---|--:|--:|--:|--:|--:|
| daily_mode | 1 | 3 (3 to 5) | 30 (28 to 59) | 3 | 80 |
| top_paths | 20 | 7 (7 to 8) | 351 (307 to 393) | 10 | 1348 |
| top_url_prefixes | 20 | 393 (380 to 398) | 522 (454 to 572) | 1417 | 2054 |
| top_host_path_pairs | 20 | 54 (53 to 62) | 372 (371 to 384) | 192 | 1467 |
| customer_mode | 3000 | 248 (242 to 309) | 420 (392 to 431) | 792 | 1650 |
| customer_top3 | 9000 | 446 (444 to 505) | 767 (709 to 947) | 1274 | 2957 |
| top_paths_by_bytes | 20 | 6 (5 to 8) | 367 (332 to 444) | 9 | 1446 |
| hourly_top_clients | 10 | 2 (2 to 3) | 3 (3 to 6) | 3 | 6 |
| top_denied_networks | 10 | 47 (44 to 52) | 58 (55 to 64) | 174 | 222 |
| customer_missing_paths | 10 | 9 (8 to 16) | 22 (22 to 27) | 21 | 84 |
| top_bots | 10 | 37 (24 to 43) | 617 (584 to 775) | 105 | 2398 |
| asn_distinct_clients | 10 | 299 (273 to 417) | 444 (428 to 609) | 996 | 1676 |
| hourly_status_classes | 96 | 6 (6 to 15) | 23 (22 to 25) | 12 | 57 |
| clients_over_threshold | 94 | 7 (6 to 12) | 19 (18 to 28) | 11 | 47 |
| continuous_median | 1 | 8 (6 to 12) | 234 (228 to 247) | 12 | 403 |
| percentile_array | 1 | 5 (5 to 9) | 17 (16 to 20) | 7 | 31 |
| pop_p95 | 16 | 49 (39 to 55) | 177 (141 to 216) | 86 | 457 |
| customer_median | 3000 | 198 (187 to 214) | 83 (80 to 86) | 551 | 288 |
| country_cache_median | 80 | 72 (68 to 82) | 225 (205 to 265) | 206 | 598 |
| mean_and_median | 8 | 33 (28 to 42) | 84 (73 to 109) | 79 | 237 |
| asn_throughput | 8106 | 111 (102 to 131) | 41 (34 to 47) | 271 | 122 |
| billed_rate | 1 | 21 (17 to 34) | 26 (24 to 28) | 59 | 94 |
| customer_billed_rates | 3000 | 1001 (940 to 1244) | 336 (325 to 498) | 3683 | 1295 |
| latency_histogram | 4 | 23 (18 to 48) | 165 (153 to 221) | 36 | 370 |
| top_paths_above_p99 | 10 | 24 (19 to 34) | 473 (389 to 578) | 23 | 854 |
| interval_records | 27 | 6 (5 to 10) | 9 (7 to 16) | 6 | 9 |
| regexp_count | 1 | 283 (218 to 351) | 458 (430 to 502) | 816 | 1572 |
| column_comparison | 1 | 43 (31 to 55) | 48 (36 to 60) | 73 | 92 |
| median_throughput | 1 | 513 (301 to 571) | 646 (514 to 881) | 955 | 831 |

A wrong guess: the first runs gave each worker two threads, and used only two cores. A profile showed one worker idle. It held only second copies, which queries
read only after a failure. Each worker may now use all four cores.

## Misses

| Question | Profile of the workers |
|---|---|
| `customer_median` | About 93,000 pairs of a daily segment and a customer, with 100 rows each. Reporting their sections takes 31%, partitioning the rows 23%, decoding the customers' names in each segment 17%, and the round that counts 14%. |
| `asn_throughput` | 8,106 groups, mostly of a few rows. The derived column takes 39%, and is computed twice: for the counts and for the search. Half of that is packing codes for all rows, of which few are selected. The search takes 24%. |
| `customer_billed_rates` | Millions of groups are encoded as keys (22%), merged (21%), decoded into rows (10%) and grouped again (13%). |

## SQL

26 questions of the first kinds gave PostgreSQL 15's names, types and text on 1.2 x 10^6 records, on three workers of 1 GiB. Then 60 further model-written questions were compared
in the same way. None gave a different answer, but many needed features that were refused. These are now built from existing parts:

| Feature | Built from |
|---|---|
| Grouping sets | One subquery per set |
| `WITH TIES` | `rank() <= n`, which the planner recognizes as a top-k |
| `variance`, `stddev` | Exact sums of numerics. With sums of doubles, the subtraction would cancel the leading digits. |
| `array_agg(DISTINCT x)` | A grouping by `x` too, and a second one. The first version restored the cell order with a projection, and so met the limit of a result. |
| Hypothetical ranks | Counts with `FILTER` |
| Row comparisons, `SIMILAR TO`, `format` | Other expressions |

Ten of the 60 are still refused, each as unsupported: a join of records, a series of numerics, `corr`, the type `time`, `make_timestamptz`, `to_date`, a row before `IN (SELECT ...)`, `RANGE` with an
offset, `sum(DISTINCT ...)` and `regexp_matches`.
