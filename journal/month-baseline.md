# The month and dashboard benchmarks, and release 0.3.0 on them

## Problem

Bills and disputes are monthly, but every benchmark read one day, or 30 days at 4% of the real density. Its popular URLs never changed, nothing was retracted, and its closed loops slowed down with the
cluster, so they could not show overload. Any new layout of sealed days would have been tuned on an easier job than the real one.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Drift | Ranks form chains of an odd number and its doubles. Half of the chains shift by one rank every 1 to 8 days. The distribution over ranks is unchanged, and a record stays a function of its row. Of a day's top 100, about 85 remain after a day and 55 after a month. | A new permutation per day: no key would lead a month, which is as unreal as the same keys every day. |
| Customers that stop | A request for an absent customer is drawn again. | Dropping it: row numbers would no longer be record counts. |
| Retractions | After the load and its compaction, by the batch IDs of the replies. | Sending the batch again later to learn its ID: once its key has expired, that stores it twice. So an interrupted load is refused and not resumed. |
| Checking the bill | One array of all 45 million sums. | A claimed group for each sum, as for one customer: over 3 GB. |
| Caching the reference | SHA-256 of each correct answer with its dataset, statement and snapshot. | Storing answers: the reference checks claims and computes none. |
| The second copy on a RAM disk | Its worker is stopped during the queries. | Leaving it up: a hedge would be answered from memory on a second core. |
| A month on five days | `--month-days` shortens only the windows; the random draws are the same. | Loading 31 days: 100 GB per copy. |
| Peers' keys | 64-bit IDs that the client turns into text for free. | A hash and a table of URLs: the lookup is a weakness of the harness, not of the peer. |

## Baseline

Release 0.3.0 (`0e844d7`) ran the nodes, with seed 7. [The performance page](../docs/performance.md#a-month) has the summary. Setup D had five days, on a machine whose load average was 13 to 160
on 32 cores, so CPU time is the steadier figure. All 910 answers on D were right, and no query failed with a timeout of 5 minutes. Loading D took 17 minutes on ten of those cores, and 2,977 CPU seconds in the workers.
Checking 200 answers of the month mix took about a minute, and nothing when they were cached.

The tables give seconds, with CPU seconds in parentheses.

| Mix of 200 queries, one run | Month of 2 days | Month of 4 days |
|---|--:|--:|
| `month`, p50 | 0.14 (0.11) | 0.12 (0.10) |
| `month`, p99 | 4.9 (3.9) | 6.5 (5.2) |
| `month`, p90 of the windows up to a day, which are the same queries | 0.84 | 0.65 |
| `month-production`, p50 | 0.19 (0.15) | 0.24 (0.21) |
| `month-production`, p99 | 3.1 (2.7) | 6.1 (5.5) |

The slowest queries of both mixes are rankings with an infix or a size bound, a top-1,000 of client addresses under an `OR`, and a percentile of the latency with a size bound.

| Query after a restart, median of three | 2 days | 4 days | MB read in 4 days |
|---|--:|--:|--:|
| `bill_all` | 41.2 (34.9) | 78.8 (65.1) | 4364 |
| `bill_customer` | 4.3 (3.3) | 7.9 (6.4) | 155 |
| `month_customer_mode` | 14.6 (12.6) | 24.7 (22.4) | 3296 |
| `month_customer_top3` | 18.6 (16) | 36.8 (30.9) | 3611 |
| `month_customer_p95` | 10.6 (8.7) | 17.8 (14.8) | 1189 |
| `unprunable_p95_or` | 4.6 (4.3) | 7 (6.3) | 1182 |
| `unprunable_top100_or` | 6.4 (6) | 9.6 (8.8) | 1346 |
| `unprunable_p95_suffix` | 29.1 (22.9) | 52.8 (37) | 3115 |
| `unprunable_sum_remainder` | 14.6 (13) | 21.9 (19.8) | 1138 |
| `unprunable_p95_latency_or` | 6.2 (5.5) | 10 (9.4) | 2027 |

| Class after a restart, one run | 2 days | 4 days | MB read in 4 days |
|---|--:|--:|--:|
| `month_top100` | 1.2 (1) | 1 (0.8) | 185 |
| `month_bytes100` | 3.1 (2.6) | 2.6 (2.3) | 307 |
| `month_top1000` | 2.5 (2.1) | 2.5 (2.1) | 422 |
| `month_top100_small_customer` | 0.3 (0.2) | 0.3 (0.2) | 35 |
| `month_bytes100_customer` | 3.3 (2.6) | 4.5 (3.9) | 312 |
| `month_top1000_customer` | 2.5 (2) | 3.3 (3) | 870 |
| `month_top100_status` | 1.3 (1.1) | 1.5 (1.3) | 250 |
| `month_bytes100_cache_status` | 4 (3.3) | 4 (3.5) | 545 |
| `month_top100_size` | 4.1 (3.7) | 8.3 (7.8) | 1103 |
| `month_bytes100_size` | 7.3 (6.5) | 12 (9.5) | 1118 |
| `month_top100_infix` | 1.6 (1.3) | 1 (0.8) | 199 |
| `month_p95` | 1.5 (1.3) | 1.7 (1.4) | 170 |
| `month_p95_cache_status` | 1.5 (1.2) | 2 (1.7) | 182 |
| `month_p95_infix` | 10.2 (6.8) | 10.6 (10.1) | 924 |
| `month_sum_prefix` | 1.6 (1.1) | 3.2 (2.6) | 92 |
| `month_invoice_status` | 7.9 (6.6) | 15.9 (13.6) | 1202 |
| `month_top100_flat` | 23.1 (18.4) | 52.3 (39.3) | 5172 |
| `month_top100_client` | 5.1 (4) | 7.1 (4.4) | 892 |
| `month_top1000_client` | 7.3 (6) | 11.6 (7.9) | 1601 |

Dashboards and setup W ran three times on an idle 32-core machine.

| Figure | Each run |
|---|---|
| Goodput per second at 1,000 offered; p99 in seconds | 208, 199, 184; 7.3, 17.6, 6.7. One query of the second run failed; its message was not kept |
| The same at 300 offered | 183, 181, 164; 10.1, 14.3, 8.9 |
| The analysts' p99 alone, ms; beside 1,000 a second, s | 215, 215, 188; 7.9, 13.2, 7.2 |
| W, windows up to a day: p99 in ms; largest coordinator overhead in KB | 139, 126, 120; 11.3, 11.8, 11.3 |
| W, longer windows | 1,246, 623, 614; 113, 49, 41 |

## Tuned peers

[The result](../docs/performance.md#against-tuned-duckdb-and-clickhouse) replaces the 88x against one unsorted table as the headline. By total time the ratio is 55x, because a peer's rankings over all customers take seconds.
ClickHouse stored 47 bytes per record, DuckDB 65 with its tiers, and shardstat 22. The load average reached 160 during the run, so after 21 queries I raised the priority of all three engines alike.
The month mix on the peers (`tuned-month`) has only run on small data, where all answers were right.

## What the figures do not show

- **The slope is noisy.** It comes from two lengths, and is multiplied by 27. Where the two cut days dominate, as in the unfiltered rankings, it came out negative. Ten days would give a longer lever.
- **A mix keeps the worker's cache.** 4 GiB hold a much larger share of five days than of 31, so the extrapolations of the mixes are more likely low than high. `--cold` removes that effect.
- **One shard verifies almost no keys and sends no bill.** `SHARDS=8` was not run at full density.
- **The default timeout is 30 s.** With it, the bill for all customers fails even for two days.
