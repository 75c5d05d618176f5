# Comparing with other engines

## Problem

A ratio against another engine means something only if both had the same records, cores and links, gave the same answer, and the other
engine was set up as a competent user would.

All figures below come from a 32-core virtual machine on which other work held the load average above 70. The engines were timed
alternately, so the ratios are more reliable than the times. Each is the median of 3 to 5 runs, and no engine gave a wrong answer.

## Decisions

**Routed links, not a bridge.** Each node has a network namespace and a point-to-point veth link. On a bridge, 64 nodes that each
talk to 16 others would exceed the kernel's default of 1,024 neighbor entries, a limit shared by all namespaces.

**Deep queues.** With an 8 MB queue in front of the initiator, the plain ClickHouse mode on 64 x 200,000 records took 9.0 s (5.3 to 9.1)
and sent 53.6 MB. With 512 MB it took 5.2 s (5.2 to 5.8) and sent 47.9 MB. The shallow queue had charged ClickHouse for retransmissions.

**The initiator gets a worker's link.** A coordinator's 10 Mbit/s would multiply every plain ClickHouse time by about ten. shardstat
merges on a worker, and a ClickHouse user can do the same.

**Peers sorted by the filtered column.** Sorted by time, DuckDB and ClickHouse scan the whole customer column. A user whose queries
all filter by customer would sort by it, so `worker-sorted` measures that too. It removes most of our lead.

## One worker, 10^8 records, integer keys, 4 cores

| Query | shardstat | DuckDB | Embedded ClickHouse | Faster peer / shardstat |
|---|--:|--:|--:|--:|
| mode | 3.2 ms | 1,197 ms | 1,388 ms | 374 |
| median | 13.5 ms | 2,556 ms | 1,869 ms | 138 |
| mode, one customer | 11.2 ms | 142 ms | 929 ms | 12.6 |
| median, one customer | 28.7 ms | 117 ms | 481 ms | 4.1 |
| mode, window | 14.9 ms | 692 ms | 1,185 ms | 46 |
| median, window | 72.9 ms | 1,377 ms | 1,323 ms | 18 |
| mode, both | 9.1 ms | 100 ms | 621 ms | 10.9 |
| median, both | 18.9 ms | 87 ms | 557 ms | 4.6 |

The slow filtered medians exposed a defect: large segments stored `response_bytes` in hash order. The table above precedes the
fix. The next one has the peers sorted by `(customer, ts)`; the ratios before and after are from separate runs, each with its own peer times.

| Query | shardstat, after | DuckDB | Embedded ClickHouse | Ratio before | Ratio after |
|---|--:|--:|--:|--:|--:|
| mode, one customer | 6.9 ms | 29.1 ms | 39.8 ms | 3.0 | 4.2 |
| median, one customer | 12.3 ms | 25.1 ms | 27.0 ms | 1.1 | 2.0 |
| mode, customer and window | 8.0 ms | 25.1 ms | 57.2 ms | 2.9 | 3.2 |
| median, customer and window | 14.0 ms | 13.9 ms | 28.7 ms | 1.0 | 1.0 |

shardstat's times include the HTTP request and a snapshot through Raft; the embedded engines have neither.

## A cluster of 16 x 10^6 records, 8 cores, 100 Mbit/s

| Query | shardstat | ClickHouse plain | ClickHouse tuned | DuckDB, one process | Embedded ClickHouse |
|---|--:|--:|--:|--:|--:|
| Zipf mode | 3.7 ms, 14 KB | 4,744 ms, 47 MB | 240 ms, 30 KB | 100 ms | 146 ms |
| median | 8.3 ms, 38 KB | 3,015 ms, 30 MB | 185 ms, 600 KB | 454 ms | 274 ms |
| uniform mode | 731 ms, 19 MB | 11,644 ms, 131 MB | 1,085 ms, 37 KB | **297 ms** | 762 ms |

On uniform keys we lose to DuckDB, which has all records in one process and crosses no link. The tuned ClickHouse sends 500 times fewer
bytes there, because it moved every record at ingest.

On 64 x 200,000 records and 8 cores, the lead over tuned ClickHouse was 28 on the mode and only 7.3 on the median (44 ms against 319 ms).

## Are our own counters and limits right?

**Bandwidth.** A full shuffle of 85 MB among 8 workers took 3,857 ms behind `tc` (3,648 to 4,205) and 3,720 ms with the built-in limit (3,595 to 4,018).
The built-in limit does not count packet headers, which add 4.6% to a full Ethernet frame.

**Bytes.** On 32 workers in a private network namespace, per query:

| Query | `network_bytes` | Kernel, less headers and background | Difference |
|---|--:|--:|--:|
| empty | 4,053 | 6,233 | 2,180 |
| median | 41,416 | 43,881 | 2,465 |
| mode | 45,174 | 47,595 | 2,421 |
| top-100 | 175,019 | 180,701 | 5,682 |

The difference is nearly constant and grows with the result. The kernel also sees the client's HTTP exchange, and the Raft entries of the snapshot
and the receipt.
