# Analysts' questions beside DuckDB and PostgreSQL

## Problem

Ordinary questions should run unchanged, equal PostgreSQL, and be no slower than DuckDB on the same cores. The first comparison was made by hand, and could not be repeated.

## Speed

`bench/questions` has DuckDB generate a month of 10^7 requests of 3,000 customers, copies them into a cluster of two workers, and confines all processes to four cores.
Where DuckDB's own form is faster or its `mode` breaks ties otherwise, it gets other SQL. All answers agreed. These are medians of five alternating runs at a7e6f6f on a shared machine, so
CPU time is the steadier figure.

The same records were loaded into PostgreSQL 15 (no index, four processes, one run). The 26 questions, in their original wording and with other dates and customers than in the benchmark,
gave the same `psql` output on both, byte for byte. The last three rows are not among them.

| Question | Rows | shardstat, ms (range) | DuckDB, ms (range) | shardstat CPU, ms | DuckDB CPU, ms | PostgreSQL, ms |
|---|--:|--:|--:|--:|--:|--:|
| daily_mode | 1 | 4 (3 to 7) | 31 (20 to 41) | 5 | 85 | 1228 |
| top_paths | 20 | 8 (7 to 10) | 349 (344 to 419) | 16 | 1366 | 4841 |
| top_url_prefixes | 20 | 387 (358 to 457) | 486 (466 to 634) | 1371 | 1912 | 5273 |
| top_host_path_pairs | 20 | 62 (61 to 80) | 464 (440 to 486) | 221 | 1805 | 9496 |
| customer_mode | 3000 | 230 (212 to 276) | 554 (521 to 595) | 801 | 2173 | 9148 |
| customer_top3 | 9000 | 426 (362 to 455) | 910 (779 to 1023) | 1436 | 3560 | 13347 |
| top_paths_by_bytes | 20 | 7 (6 to 7) | 420 (399 to 521) | 12 | 1638 | 5043 |
| hourly_top_clients | 10 | 4 (3 to 4) | 4 (4 to 4) | 4 | 8 | 487 |
| top_denied_networks | 10 | 57 (54 to 75) | 65 (57 to 76) | 203 | 245 | 632 |
| customer_missing_paths | 10 | 9 (9 to 10) | 28 (27 to 28) | 20 | 103 | 580 |
| top_bots | 10 | 36 (31 to 38) | 808 (723 to 1125) | 117 | 3132 | 1873 |
| asn_distinct_clients | 10 | 228 (210 to 311) | 393 (367 to 425) | 800 | 1466 | 9866 |
| hourly_status_classes | 96 | 6 (5 to 6) | 20 (19 to 24) | 11 | 59 | 690 |
| clients_over_threshold | 94 | 5 (5 to 6) | 14 (14 to 17) | 9 | 39 | 729 |
| continuous_median | 1 | 5 (4 to 6) | 217 (208 to 236) | 9 | 388 | 3268 |
| percentile_array | 1 | 4 (3 to 5) | 14 (14 to 16) | 5 | 27 | 700 |
| pop_p95 | 16 | 17 (14 to 17) | 174 (136 to 178) | 46 | 442 | 8779 |
| customer_median | 3000 | 77 (62 to 78) | 78 (71 to 82) | 220 | 278 | 9367 |
| country_cache_median | 80 | 50 (49 to 62) | 229 (206 to 277) | 170 | 683 | 12966 |
| mean_and_median | 8 | 21 (20 to 23) | 92 (76 to 117) | 69 | 269 | 11157 |
| asn_throughput | 8106 | 46 (46 to 64) | 37 (35 to 41) | 74 | 127 | 956 |
| billed_rate | 1 | 16 (15 to 17) | 29 (27 to 30) | 42 | 104 | 903 |
| customer_billed_rates | 3000 | 148 (145 to 186) | 293 (247 to 316) | 543 | 1124 | 10440 |
| latency_histogram | 4 | 13 (12 to 19) | 113 (105 to 124) | 44 | 417 | 1241 |
| top_paths_above_p99 | 10 | 12 (11 to 13) | 436 (382 to 438) | 26 | 918 | 4182 |
| interval_records | 27 | 4 (4 to 5) | 5 (5 to 6) | 5 | 7 | 698 |
| regexp_count | 1 | 181 (160 to 194) | 347 (305 to 356) | 672 | 1369 | |
| column_comparison | 1 | 21 (20 to 27) | 26 (22 to 29) | 72 | 97 | |
| median_throughput | 1 | 273 (243 to 291) | 447 (396 to 478) | 945 | 731 | |

A wrong guess: the first runs gave each worker two threads, and used only two cores. A profile showed one worker idle. It held only second copies, which queries
read only after a failure. Each worker may now use all four cores.

### Billing every customer

| Design | ms | CPU, ms |
|---|--:|--:|
| Each group is an entry with its whole key | 1,001 | 3,683 |
| Series, with a varint and a generic state per group | 271 | 925 |
| Series as columns of fixed width, without the first round through the tree, which could only fail | 170 | 617 |
| Also one slice instead of two, and no pass over unused columns | 148 | 543 |

The rows are from different runs, in which DuckDB took 233 to 336 ms.

### The miss: `asn_throughput`

It selects 118,920 records in 8,106 groups, about two per group and segment, and ranks an expression. We estimate its roofline at 10 ms on four cores: two filters of 10^7 codes, and a few nanoseconds per selected value.

| Design | Rounds | ms | CPU, ms |
|---|--:|--:|--:|
| A derived column for the counts, and again for the search | 4 | 92 | 234 |
| One derived column for both | 4 | 75 | 193 |
| No derived column: the counting round evaluates the expression and returns the values | 1 | 46 | 74 |

DuckDB takes 31 to 41 ms and more CPU time. The remaining loss is serial work per group. Of 36 ms within the servers, the scan takes 14, and encoding its table 3.7. The driver takes 2.3 to merge it, 1.6 to list the rows,
4.1 to sort and index them, and 2.6 to select the ranks. Sending, formatting and writing the result take 5.3. No step dominates, and each would have to be halved.
The values are collected only with at most 8 tasks, because in a larger cluster they would all cross one link.

`customer_median` and `hourly_top_clients` only equal DuckDB. `top_url_prefixes` and `top_denied_networks` are close to it: they spend most of their time on evaluating the expression for each distinct text of each segment, and on the result's dictionary.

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

Ten of the 60 were still refused. Nine now equal PostgreSQL in the differential test; the tenth joins records.

| Feature | Built from |
|---|---|
| `corr`, `covar_` and `regr_` functions | Exact sums of numerics, as `variance` is |
| `sum(DISTINCT x)` | The two groupings of `array_agg(DISTINCT x)` |
| A row before `IN (SELECT ...)` | One `IN` list for each distinct value of the other fields, which keeps SQL's rules for NULL and uses the indexes |
| `regexp_matches` without the flag `g` | `regexp_match` and a filter |
| `RANGE` with an offset | Expressions for each row's first and last key |
| The type `time`, `to_date`, `make_timestamptz`, a series of numerics | New functions |

## Thirty more questions

These model-written questions are the last 30 of `bench/questions`. Two were refused, because they need the first records of each partition; the scan now selects those. Four were
[made faster](derived-columns.md#arguments-without-a-column): `pop_transfer_time`, `size_histogram`, `weekday_hour_counts`, and `pop_latency_deviation`, by counting its pairs in a table of the scan instead of a map.
All agree with DuckDB. Medians of three alternating runs at 7cde82c, on a shared machine:

| Question | Rows | shardstat, ms (range) | DuckDB, ms (range) | shardstat CPU, ms | DuckDB CPU, ms |
|---|--:|--:|--:|--:|--:|
| customer_hit_ratio | 20 | 68 (50 to 80) | 61 (59 to 86) | 168 | 166 |
| pop_transfer_time | 16 | 124 (114 to 147) | 43 (38 to 69) | 318 | 123 |
| top_referring_sites | 10 | 709 (549 to 753) | 1157 (1026 to 1264) | 2113 | 4481 |
| extension_bytes | 7 | 1715 (1571 to 1723) | 1454 (1401 to 1505) | 6014 | 5508 |
| error_rate_series | 2016 | 30 (26 to 37) | 114 (102 to 119) | 47 | 380 |
| pop_error_mode | 16 | 21 (21 to 24) | 72 (67 to 75) | 59 | 202 |
| daily_visitors | 31 | 1474 (1075 to 1557) | 27314 (27127 to 27706) | 4378 | 106955 |
| hourly_p99 | 168 | 24 (23 to 39) | 153 (128 to 168) | 37 | 414 |
| office_hours_p95 | 1 | 356 (301 to 371) | 1062 (950 to 1708) | 903 | 3358 |
| moving_average | 744 | 12 (10 to 14) | 375 (326 to 423) | 13 | 938 |
| size_latency_correlation | 1 | 367 (340 to 537) | 42 (41 to 55) | 938 | 72 |
| pop_top_countries | 80 | 115 (96 to 122) | 65 (63 to 74) | 327 | 226 |
| one_hit_share | 1 | 1182 (1078 to 1271) | 627 (493 to 655) | 3419 | 1904 |
| client_request_percentiles | 1 | 1014 (847 to 1207) | 497 (441 to 780) | 3177 | 1642 |
| size_histogram | 9 | 57 (51 to 94) | 154 (110 to 160) | 151 | 398 |
| weekly_growth | 10 | 55 (37 to 55) | 37 (28 to 46) | 64 | 69 |
| slowest_requests | 20 | 21 (17 to 25) | 78 (64 to 82) | 17 | 204 |
| customer_largest_response | 2998 | 61 (49 to 78) | 45 (43 to 57) | 77 | 92 |
| pop_slowest_requests | 48 | 8 (6 to 11) | 68 (56 to 87) | 8 | 182 |
| customer_peak_minute | 20 | 204 (189 to 206) | 355 (343 to 383) | 692 | 1341 |
| top_paths_by_day | 155 | 27 (24 to 31) | 3103 (2793 to 3201) | 29 | 10999 |
| top_pair_latency | 10 | 199 (157 to 237) | 870 (723 to 934) | 385 | 2820 |
| pop_latency_deviation | 16 | 334 (260 to 360) | 45 (40 to 47) | 1002 | 148 |
| network_top_paths | 10 | 404 (342 to 447) | 126 (122 to 157) | 1260 | 439 |
| customers_above_global_p95 | 20 | 222 (176 to 232) | 575 (562 to 660) | 546 | 1320 |
| customers_with_most_bytes | 1 | 33 (31 to 40) | 34 (32 to 41) | 89 | 109 |
| missing_paths_first_seen | 20 | 80 (66 to 82) | 172 (171 to 178) | 211 | 643 |
| browser_shares | 4 | 44 (36 to 50) | 917 (907 to 1038) | 158 | 3607 |
| weekday_hour_counts | 168 | 115 (97 to 132) | 1040 (856 to 1041) | 340 | 3362 |
| new_popular_paths | 10 | 272 (253 to 272) | 57 (54 to 62) | 678 | 145 |

Twelve are still slower than DuckDB. The larger losses have these causes:

| Questions | Cause |
|---|---|
| `size_latency_correlation`, `pop_latency_deviation` | Exact sums of numerics, where DuckDB adds doubles |
| `one_hit_share`, `client_request_percentiles`, probably `new_popular_paths` | The keyed exchange sizes its first slice as if each record were a group with a key as long as the record. So it needs several slices, and decodes each text twice. |
| `pop_transfer_time` | Exact sums of doubles, a row at a time |
| `network_top_paths` | It parses every distinct address. DuckDB's SQL tests a prefix of the text instead. |

## Second pass

The table of the benchmark has one extent per day and shard, so a task has 62 segments of 160,000 rows. Much of the remaining time was per pair of a segment and a group, or serial per group.
All figures are from a shared machine, on which the same binary varied by 20% and more between runs. Changes that share a row were measured only together.

### `asn_throughput`

| Design | ms | CPU, ms | DuckDB, ms |
|---|--:|--:|--:|
| Before | 52 to 56 | 80 to 86 | 41 to 46 |
| Up to four tables per task, flat collected values, a radix sort of the rows, ranks in parallel, no gzip on loopback | 35 | 80 | 34 |
| A ballast that follows the budget | 30 | 56 | 28 |
| Recycled tables and evaluators, dense group numbers more often, no copy of the values at the driver | 28 | 51 | 32 |
| JSON rows without reflection, and no index of the groups unless a search follows | 24 to 26 | 43 to 50 | 30 to 32 |

That misses the goal of 1.5 times DuckDB's speed. Timestamps in an instrumented build of the last design gave, for a run of 30 ms: 8.4 for the scan, 1.2 to merge the tables, 1.6 to encode them and 1.7 to send 1 MB, 5.2 on the driver,
3.6 to deflate, send and decode the rows, 1.8 to format and write them, and 2 for the snapshot and the calls. The client took the rest. Only the scan is parallel throughout.
We did not build a task that selects the ranks itself, which would save about 3 ms, because it helps only if one task has all the records.

A larger ballast has a price: the first queries after a start touch fresh pages instead of collecting, and were no faster.

### The other narrow leads

| Question | Change | Before, ms | After, ms |
|---|---|--:|--:|
| `top_denied_networks` | Keys of addresses allocated in chunks | 62 | 55 |
| | The derived column holds only the matching records, in the order of their values, and the filter is not tested again | 55 | 32 |
| `top_url_prefixes` | The same, and garbage allowed in proportion to the query's reservation | 523 (DuckDB 716) | 372 (DuckDB 565) |
| `interval_records` | No gzip on loopback | 5.3 | 3.8 |

`interval_records` misses the goal too. Its only round takes 1 ms; the rest is the snapshot's Raft entry, the receipt, the calls and HTTP. We tried no second design for it.

### Further questions

| Question | Change | Before, ms | After, ms | DuckDB, ms |
|---|---|--:|--:|--:|
| `size_latency_correlation` | Products of numerics added as 128-bit integers | 253 | 53 | 22 |
| | `FILTER` applied in the scan, without a derived column | 53 | 15 | 22 |
| `pop_latency_deviation` | The same products, and doubles added in a fixed-point window | 132 | 42 | 30 |
| `pop_transfer_time` | That window | 69 | 51 | 28 |
| `new_popular_paths` | An early refusal of the tree, a first slice from the tasks' estimate, and a sort of only the rows that the limit keeps | 148 | 57 | 33 |
| `client_request_percentiles` | The same, columns sized once, and rows that do not copy their keys | 508 | 405 | 271 |
| `one_hit_share` | The same | 669 | 642 | 411 |

The integer sums equal the numerics in value and in scale, so no answer depends on which rows take them.

A wrong guess: the table above blamed the first slice for the two large text groupings. With a good estimate, `client_request_percentiles` takes one slice and is still slower than DuckDB, and `one_hit_share` needs three for its size alone.
Each segment decodes, hashes and copies each of its distinct texts, and the verifier hashes it again. A task that merged its segments' sorted dictionaries would need no hash; that is not built.

### All 26 on a new seed

These are the 26 questions in their original wording on the records of `-seed 81`, at b3b4eb2: medians of three runs that alternate between PostgreSQL 15 (no index, four processes, timed with the start of `psql`),
shardstat and DuckDB, on the same four cores. The machine's load average was above 100. All answers agreed with DuckDB's, and `psql` printed the same bytes for shardstat and PostgreSQL.
The last column repeats the comparison with DuckDB alone, at 874e7fb.

| Question | Rows | shardstat, ms (range) | DuckDB, ms (range) | PostgreSQL, ms (range) | DuckDB / shardstat | Repeated |
|---|--:|--:|--:|--:|--:|--:|
| daily_mode | 1 | 3.4 (3.3 to 3.8) | 32.0 (29.4 to 41.5) | 866 (845 to 919) | 9.41 | 8.68 |
| top_paths | 20 | 7.7 (7.5 to 7.7) | 398.6 (391.5 to 424.3) | 4447 (4201 to 4848) | 51.77 | 46.74 |
| top_url_prefixes | 20 | 366.2 (329.8 to 375.0) | 648.8 (623.8 to 661.0) | 5627 (5114 to 5912) | 1.77 | 1.52 |
| top_host_path_pairs | 20 | 75.2 (71.8 to 78.5) | 516.4 (514.6 to 583.6) | 8390 (8005 to 9020) | 6.87 | 7.09 |
| customer_mode | 3000 | 220.2 (204.7 to 251.4) | 582.4 (551.0 to 586.4) | 7577 (6681 to 8178) | 2.64 | 2.20 |
| customer_top3 | 9000 | 369.6 (351.8 to 391.7) | 927.6 (854.2 to 947.6) | 13356 (12943 to 14839) | 2.51 | 2.24 |
| top_paths_by_bytes | 20 | 8.0 (6.0 to 8.4) | 511.2 (493.3 to 550.5) | 5285 (5249 to 5379) | 63.90 | 58.70 |
| hourly_top_clients | 10 | 2.7 (2.6 to 3.0) | 5.6 (4.6 to 10.1) | 775 (683 to 792) | 2.07 | 1.44 |
| top_denied_networks | 10 | 35.9 (31.0 to 43.1) | 56.1 (50.0 to 66.5) | 1042 (963 to 1065) | 1.56 | 1.86 |
| customer_missing_paths | 10 | 12.7 (6.7 to 13.4) | 28.5 (22.9 to 28.6) | 856 (747 to 865) | 2.24 | 3.16 |
| top_bots | 10 | 29.9 (25.9 to 34.0) | 526.6 (513.1 to 533.1) | 1949 (1919 to 2042) | 17.61 | 22.31 |
| asn_distinct_clients | 10 | 160.7 (119.8 to 171.3) | 442.4 (392.7 to 474.1) | 9502 (9277 to 9733) | 2.75 | 2.51 |
| hourly_status_classes | 96 | 6.9 (5.4 to 8.2) | 16.9 (16.5 to 26.7) | 730 (691 to 747) | 2.45 | 2.50 |
| clients_over_threshold | 96 | 6.1 (5.8 to 9.0) | 20.5 (20.0 to 29.9) | 753 (743 to 787) | 3.36 | 2.88 |
| continuous_median | 1 | 5.9 (4.9 to 7.6) | 278.1 (262.4 to 321.8) | 3900 (3339 to 3966) | 47.14 | 39.83 |
| percentile_array | 1 | 5.2 (3.6 to 5.3) | 20.6 (19.8 to 21.9) | 781 (737 to 799) | 3.96 | 3.27 |
| pop_p95 | 16 | 27.8 (23.9 to 32.7) | 201.9 (169.8 to 202.0) | 8511 (8301 to 8913) | 7.26 | 8.15 |
| customer_median | 3000 | 79.6 (75.7 to 87.8) | 124.7 (114.0 to 129.2) | 10249 (9098 to 10550) | 1.57 | 1.20 |
| country_cache_median | 80 | 58.4 (57.3 to 70.0) | 256.8 (245.0 to 269.4) | 11721 (11474 to 12217) | 4.40 | 4.70 |
| mean_and_median | 8 | 25.0 (24.5 to 30.5) | 126.8 (119.2 to 131.6) | 9096 (8433 to 9550) | 5.07 | 4.43 |
| asn_throughput | 8376 | 34.1 (33.7 to 38.7) | 42.9 (40.8 to 43.7) | 990 (908 to 1012) | 1.26 | 1.28 |
| billed_rate | 1 | 16.1 (13.0 to 20.9) | 26.8 (24.6 to 29.2) | 822 (810 to 846) | 1.66 | 1.91 |
| customer_billed_rates | 3000 | 136.1 (130.0 to 145.6) | 313.6 (297.2 to 322.6) | 9125 (8027 to 9516) | 2.30 | 1.71 |
| latency_histogram | 4 | 5.8 (5.6 to 6.0) | 98.2 (92.9 to 101.7) | 965 (956 to 1030) | 16.93 | 16.36 |
| top_paths_above_p99 | 10 | 20.0 (11.2 to 20.0) | 464.0 (461.3 to 518.1) | 4216 (4125 to 4657) | 23.20 | 27.48 |
| interval_records | 44 | 4.4 (4.4 to 4.4) | 6.2 (5.9 to 6.6) | 616 (610 to 689) | 1.41 | 1.05 |

Of the twelve further questions that were slower than DuckDB, ten still are, at 874e7fb on the same records:

| Question | shardstat, ms (range) | DuckDB, ms (range) |
|---|--:|--:|
| customer_hit_ratio | 33.3 (31.7 to 34.5) | 33.5 (33.3 to 35.2) |
| pop_transfer_time | 42.4 (41.5 to 55.0) | 23.7 (22.8 to 25.0) |
| extension_bytes | 1002.7 (949.5 to 1090.8) | 924.8 (881.7 to 953.7) |
| size_latency_correlation | 15.1 (14.2 to 17.8) | 18.9 (18.6 to 25.1) |
| pop_top_countries | 89.4 (76.7 to 99.0) | 46.4 (45.2 to 54.5) |
| one_hit_share | 686.8 (650.8 to 691.0) | 453.3 (442.7 to 457.4) |
| client_request_percentiles | 432.8 (418.6 to 457.9) | 316.8 (291.2 to 373.4) |
| weekly_growth | 23.5 (20.0 to 26.4) | 14.9 (14.4 to 15.4) |
| customer_largest_response | 29.3 (24.8 to 31.2) | 27.2 (21.0 to 27.2) |
| pop_latency_deviation | 66.0 (61.3 to 79.2) | 34.1 (33.4 to 35.4) |
| network_top_paths | 301.0 (250.6 to 315.2) | 115.0 (107.9 to 115.6) |
| new_popular_paths | 83.0 (78.8 to 85.2) | 32.4 (31.8 to 38.9) |
