# The 46 queries of `wide` beside DuckDB and ClickHouse

## Problem

In [the first comparison](full-size-workers.md#one-worker-beside-duckdb-and-clickhouse), 7 queries were below their ratio and 3 took over 1 s. Most later changes were measured at half the size, and without the peers.
The goal is 3 times the faster peer for each query (2 for keys that all tie, 1 for a whole day's infix pattern), at most 1 s, and a geometric mean of 30.

## Method

10^8 records with the seed 81917, on 4 cores of a machine whose other 28 had load averages of 40 to 215. Equal runs differ by up to 40%.
shardstat is at 396badd, with 8 GiB and a day summary; its time includes the HTTP request and the snapshot. Its data was loaded at 7635381.
DuckDB 1.5.1 keeps the order of arrival, and embedded ClickHouse 26.7 has one part that is sorted by time. Both had their files in memory, and up to 26 GB for a query (DuckDB 16 GB in the alternated runs).
The engines ran through the code of `bench/peers`, with a temporary driver that kept the data between runs.

| Queries | Runs |
|---|---|
| The 14 whose ratio had been under 10 | Three alternated runs of all engines, of which the table has the medians. Two earlier series, at 7635381 and 88eafce, give the earlier ratios. |
| The other 32 | For shardstat the median of 4 warm runs. For a peer the best of up to 3 runs, or one run for the 18 slowest. These were not alternated. |

**Every answer of every engine was checked**, and none was wrong. Peers sorted by customer were not measured again.

## Result

Times are in ms. The last column is the second of two runs after a restart with `--memory 1GiB`.

| Query | shardstat | DuckDB | ClickHouse | Ratio | Earlier ratios | shardstat, 1 GiB |
|---|--:|--:|--:|--:|--:|--:|
| mode_url | 1.5 | 5,907 | 20,965 | 3,855 |  | 2.8 |
| top10_url | 2.0 | 5,767 | 22,475 | 2,927 |  | 2.9 |
| top100_url | 3.3 | 5,627 | 22,991 | 1,721 |  | 4.1 |
| top1000_url | 8.1 | 5,586 | 18,852 | 689 |  | 10.4 |
| top10_url_status200 | 3.1 | 5,317 | 14,997 | 1,698 |  | 4.3 |
| top10_url_miss | 2.7 | 3,132 | 10,515 | 1,158 |  | 4.8 |
| top10_url_countries | 9.2 | 2,958 | 6,622 | 322 |  | 11.5 |
| top10_url_over_1mb | 9.6 | 1,160 | 4,373 | 121 |  | 12.4 |
| top10_url_5xx | 3.2 | 306 | 3,037 | 94 |  | 4.7 |
| top100_url_5xx | 6.6 | 311 | 3,198 | 47 |  | 9.7 |
| top10_url_like_mp4 | 9.5 | 1,365 | 3,154 | 143 |  | 12.6 |
| top10_url_signed | 721 | 5,105 | 10,180 | 7.1 | 5.9, 7.2 | 1,903 |
| top10_url_5min | 5.1 | 44 | 73 | 8.7 | 7.5, 6.1 | 4.5 |
| top10_url_rare_customer | 3.5 | 106 | 1,357 | 30 |  | 4.0 |
| top100_url_rare_customer | 5.9 | 101 | 1,286 | 17.1 |  | 7.5 |
| top100_url_large_customer | 2.8 | 402 | 2,969 | 142 |  | 3.6 |
| mode_client_ip | 3.2 | 3,854 | 5,410 | 1,221 |  | 6.0 |
| top100_client_ip | 9.3 | 3,596 | 6,017 | 385 |  | 15.1 |
| top1000_client_ip | 35 | 3,552 | 5,348 | 101 |  | 36 |
| top10_client_ip_404 | 30 | 253 | 1,311 | 8.6 |  | 110 |
| top10_client_ip_large_customer | 11.6 | 200 | 1,234 | 17.2 |  | 9.5 |
| mode_user_agent | 3.9 | 1,905 | 1,966 | 483 |  | 3.5 |
| mode_request_id | 753 | 4,873 | 9,007 | 6.5 | 6.8, 7.8 | 1,241 |
| top10_request_id_one_hour | 50 | 176 | 267 | 3.5 | 3.5, 3.2 | 67 |
| billing_top100_url_by_bytes | 3.7 | 6,257 | 20,003 | 1,703 |  | 3.8 |
| top100_url_by_bytes_miss | 231 | 4,042 | 12,464 | 17.5 | 17.4, 23 | 2,846 |
| top10_client_ip_by_bytes | 29 | 4,073 | 7,298 | 142 |  | 234 |
| top10_url_extra_aggregates | 16.7 | 7,308 | 24,787 | 438 |  | 51 |
| p50_p95_p99_bytes | 5.3 | 9,864 | 3,519 | 664 |  | 4.7 |
| median_ttfb | 2.0 | 3,730 | 2,199 | 1,086 |  | 1.6 |
| p99_ttfb_miss | 23 | 1,802 | 632 | 28 |  | 48 |
| median_bytes_status200 | 4.1 | 1,950 | 2,058 | 475 |  | 4.2 |
| median_bytes_rare_customer | 3.0 | 73 | 384 | 24 |  | 3.6 |
| p95_ttfb_like_api | 30 | 3,719 | 3,657 | 123 | 120, 120 | 64 |
| p95_ttfb_like_api_customer | 3.8 | 451 | 1,559 | 120 |  | 5.1 |
| p95_ttfb_like_api_5min | 5.1 | 18.0 | 22 | 3.5 | 2.9, 2.4 | 5.9 |
| customer_count_sum | 9.9 | 277 | 675 | 28 | 16.6, 21 | 9.8 |
| customer_hour_sum | 89 | 501 | 1,094 | 5.6 | 4.0, 5.7 | 103 |
| status_cache_count | 42 | 332 | 819 | 7.9 | 6.8, 6.5 | 54 |
| hourly_median_bytes | 104 | 1,297 | 1,176 | 11.3 | 10.3, 8.7 | 270 |
| five_minute_p95_ttfb | 140 | 1,482 | 1,085 | 7.7 | 8.5, 8.6 | 125 |
| country_mode_url | 180 | 31,032 | 70,250 | 173 |  | 221 |
| hourly_mode_client_ip | 487 | 24,085 | 34,160 | 49 |  | 1,219 |
| top500_customer_p95_ttfb | 105 | 1,741 | 1,698 | 16.2 | 18.4, 18.9 | 107 |
| billing_customer_day | 26 | 1,004 | 2,244 | 39 | 19.7, 32 | 25 |
| billing_p95_five_minute | 1.8 | 146 | 914 | 81 |  | 2.6 |

- **Every query meets its ratio and 1 s. The geometric mean is 88.**
- With 1 GiB all 46 complete, and the worker's resident memory peaked at 938 MiB. Four then take over 1 s.
- A copy has 49.4 bytes per record, of which the summary is 0.5.

ClickHouse is mostly slower here than on the quiet machines, and DuckDB up to 5 times faster. Three margins are small:

| Query | Margin |
|---|---|
| `p95_ttfb_like_api_5min` | 3.6 in 16 alternated runs, but 2.95 to 3.17 in three series of 41 a few minutes earlier |
| `top10_url_signed`, `mode_request_id` | Warm runs of the final code took 0.63 to 0.98 s. The first run after a restart reads the dictionaries, and takes about 2.1 and 1.0 s. Before these changes, the quiet machines were half as fast on them, so they may still exceed 1 s there. |

## A percentile in five minutes with a pattern

The window lies within one segment, and selects 73,000 of its rows. In key order they are spread over all its pages.

**Roofline.** The time codes and the values are about 20 MB, or 0.5 ms on 4 cores. A query that reads nothing takes 1.6 ms in the coordinator after a pause, and 3.3 ms at a Python client. The goal is about 6 ms.

**Profile**, of the worker's 8 ms of CPU after the first design below: the window 17%, the pattern 17%, the random draw 18%, the second round's scan 11%, reading the sampled numbers 6%, and the driver 5%.
Before it, only the filter ran on several cores.

| Design | Median of 41 runs alternated with DuckDB, three series | Ratio |
|---|---|---|
| Before | 8.2, 9.4, 7.4 | 2.5, 2.2, 2.6 |
| The draw and the scan divide the segment's pages among the cores | 7.5, 7.4, 7.6 | 2.7, 2.8, 2.7 |
| Up to 2^17 selected codes are instead extracted on those cores, and sorted once | 6.7, 6.7, 6.4 | 3.0, 3.0, 3.2 |

Both are kept, the first for larger selections. A segment gets cores by its share of the scanned pages, so a long window is scanned as before.
[The term index](flat-keys.md#wide-at-108-records) and [two ways to read single texts](filters-and-ranks.md#misses) came earlier.

## Keys that all tie

**Roofline.** The proof that no key repeats has to look at each selected key. Decoding alone, at 7 ns per ID and 18 ns per URL, takes 0.2 and 0.4 s on 4 cores. Only a stored index across segments could avoid it, and `wide` has no bytes left for one.

| Share of the profile | `top10_url_signed` | `mode_request_id` |
|---|--:|--:|
| Decoding texts in sequence | 47% | 31% |
| Hashing them | 18% | 29% |
| Finding equal hashes | 8% | 18% |
| Searching the dictionaries for the ends of each range | 8% | 12% |
| The first round's scan of the counts | 10% | 0% |

Ranges of 2^16 instead of 2^15 keys halve the searches. In three alternated series, the medians went from 788, 780 and 938 ms to 712, 671 and 823 for the URLs, and from 738, 837 and 882 to 642, 651 and 820 for the IDs.
[flat-keys.md](flat-keys.md#all-keys-tie) has the earlier designs.
