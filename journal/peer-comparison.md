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

## Full-size runs

T10 at 097f69f and T11 at b4d4c45, while other jobs used part of the machine. Both precede the smaller percentile samples and the near-uniform changes in percentiles.md and top-k.md.

zipf: 1 x 100000000 records, integer keys, seed 17029; embedded engines sorted by ts; 4 cores; Mbit/s (0 is unlimited): workers 0, coordinators 0, initiators 100:

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode | shardstat | 2.9 | 2.6 to 3.2 | 5 | 1.0 | 3.85 KB | 0 |
| mode | DuckDB | 1031.6 | 936.2 to 1089.4 | 5 | 352.0 | 0 B | 0 |
| mode | ClickHouse embedded | 1060.0 | 979.8 to 1100.1 | 5 | 361.8 | 0 B | 0 |
| median | shardstat | 5.2 | 4.4 to 8.7 | 5 | 1.0 | 3.31 KB | 0 |
| median | DuckDB | 1989.0 | 1881.3 to 2094.2 | 5 | 385.7 | 0 B | 0 |
| median | ClickHouse embedded | 1358.6 | 1257.0 to 1570.0 | 5 | 263.5 | 0 B | 0 |
| mode:customer | shardstat | 4.9 | 4.6 to 5.2 | 5 | 1.0 | 3.58 KB | 0 |
| mode:customer | DuckDB | 79.9 | 78.7 to 81.5 | 5 | 16.4 | 0 B | 0 |
| mode:customer | ClickHouse embedded | 519.7 | 512.1 to 544.9 | 5 | 106.9 | 0 B | 0 |
| median:customer | shardstat | 8.2 | 7.6 to 11.8 | 5 | 1.0 | 19.4 KB | 0 |
| median:customer | DuckDB | 76.4 | 69.3 to 77.5 | 5 | 9.3 | 0 B | 0 |
| median:customer | ClickHouse embedded | 456.4 | 438.9 to 460.9 | 5 | 55.5 | 0 B | 0 |
| mode:window | shardstat | 6.6 | 4.7 to 9.5 | 5 | 1.0 | 4.02 KB | 0 |
| mode:window | DuckDB | 494.6 | 487.9 to 523.6 | 5 | 75.2 | 0 B | 0 |
| mode:window | ClickHouse embedded | 793.8 | 671.1 to 848.4 | 5 | 120.6 | 0 B | 0 |
| median:window | shardstat | 9.2 | 7.5 to 10.8 | 5 | 1.0 | 3.19 KB | 0 |
| median:window | DuckDB | 1154.3 | 1012.7 to 1266.1 | 5 | 125.6 | 0 B | 0 |
| median:window | ClickHouse embedded | 910.8 | 882.8 to 1095.3 | 5 | 99.1 | 0 B | 0 |
| mode:customer:window | shardstat | 5.2 | 3.7 to 5.7 | 5 | 1.0 | 3.24 KB | 0 |
| mode:customer:window | DuckDB | 56.1 | 49.7 to 69.5 | 5 | 10.7 | 0 B | 0 |
| mode:customer:window | ClickHouse embedded | 435.9 | 408.4 to 485.5 | 5 | 83.4 | 0 B | 0 |
| median:customer:window | shardstat | 15.9 | 6.6 to 23.1 | 5 | 1.0 | 3.48 KB | 0 |
| median:customer:window | DuckDB | 67.2 | 62.8 to 279.5 | 5 | 4.2 | 0 B | 0 |
| median:customer:window | ClickHouse embedded | 532.3 | 459.9 to 584.1 | 5 | 33.5 | 0 B | 0 |

zipf: 1 x 100000000 records, url keys, seed 17029; embedded engines sorted by ts; 4 cores; Mbit/s (0 is unlimited): workers 0, coordinators 0, initiators 100:

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode | shardstat | 3.6 | 2.7 to 4.2 | 5 | 1.0 | 5.42 KB | 0 |
| mode | DuckDB | 3605.8 | 3096.9 to 4011.1 | 5 | 1009.2 | 0 B | 0 |
| mode | ClickHouse embedded | 6354.0 | 5300.1 to 6692.6 | 5 | 1778.4 | 0 B | 0 |
| median | shardstat | 9.0 | 7.7 to 12.6 | 5 | 1.0 | 28.2 KB | 0 |
| median | DuckDB | 2326.5 | 2247.7 to 2848.4 | 5 | 258.1 | 0 B | 0 |
| median | ClickHouse embedded | 1742.3 | 1687.7 to 1915.4 | 5 | 193.3 | 0 B | 0 |
| mode:customer | shardstat | 7.2 | 6.7 to 9.4 | 5 | 1.0 | 5.45 KB | 0 |
| mode:customer | DuckDB | 1037.2 | 938.8 to 1170.7 | 5 | 143.2 | 0 B | 0 |
| mode:customer | ClickHouse embedded | 2615.9 | 2382.2 to 2783.5 | 5 | 361.2 | 0 B | 0 |
| median:customer | shardstat | 11.1 | 10.3 to 13.2 | 5 | 1.0 | 19.3 KB | 0 |
| median:customer | DuckDB | 149.5 | 131.0 to 151.8 | 5 | 13.5 | 0 B | 0 |
| median:customer | ClickHouse embedded | 510.5 | 456.9 to 556.1 | 5 | 46.1 | 0 B | 0 |
| mode:window | shardstat | 8.2 | 7.7 to 11.8 | 5 | 1.0 | 5.31 KB | 0 |
| mode:window | DuckDB | 2416.3 | 2149.3 to 2525.4 | 5 | 292.9 | 0 B | 0 |
| mode:window | ClickHouse embedded | 4783.1 | 4323.2 to 4997.3 | 5 | 579.8 | 0 B | 0 |
| median:window | shardstat | 12.7 | 8.0 to 14.4 | 5 | 1.0 | 19.2 KB | 0 |
| median:window | DuckDB | 1337.9 | 1209.7 to 1582.8 | 5 | 105.7 | 0 B | 0 |
| median:window | ClickHouse embedded | 1248.4 | 880.2 to 1293.8 | 5 | 98.6 | 0 B | 0 |
| mode:customer:window | shardstat | 7.1 | 6.0 to 7.4 | 5 | 1.0 | 5.62 KB | 0 |
| mode:customer:window | DuckDB | 604.9 | 518.4 to 668.8 | 5 | 85.4 | 0 B | 0 |
| mode:customer:window | ClickHouse embedded | 1589.8 | 1394.0 to 1663.6 | 5 | 224.5 | 0 B | 0 |
| median:customer:window | shardstat | 8.2 | 8.1 to 8.9 | 5 | 1.0 | 20.5 KB | 0 |
| median:customer:window | DuckDB | 75.6 | 69.1 to 120.1 | 5 | 9.2 | 0 B | 0 |
| median:customer:window | ClickHouse embedded | 427.4 | 414.5 to 455.9 | 5 | 52.2 | 0 B | 0 |

zipf: 1 x 100000000 records, integer keys, seed 17029; embedded engines sorted by customer,ts; 4 cores; Mbit/s (0 is unlimited): workers 0, coordinators 0, initiators 100:

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode:customer | shardstat | 4.9 | 4.5 to 6.7 | 5 | 1.0 | 3.82 KB | 0 |
| mode:customer | DuckDB | 21.9 | 21.1 to 25.7 | 5 | 4.4 | 0 B | 0 |
| mode:customer | ClickHouse embedded | 32.5 | 30.5 to 34.4 | 5 | 6.6 | 0 B | 0 |
| median:customer | shardstat | 9.5 | 9.0 to 12.9 | 5 | 1.0 | 4.11 KB | 0 |
| median:customer | DuckDB | 23.4 | 20.7 to 23.5 | 5 | 2.5 | 0 B | 0 |
| median:customer | ClickHouse embedded | 21.7 | 20.4 to 30.4 | 5 | 2.3 | 0 B | 0 |
| mode:customer:window | shardstat | 7.0 | 5.2 to 17.7 | 5 | 1.0 | 4.77 KB | 0 |
| mode:customer:window | DuckDB | 16.9 | 13.7 to 24.4 | 5 | 2.4 | 0 B | 0 |
| mode:customer:window | ClickHouse embedded | 41.6 | 39.6 to 45.3 | 5 | 5.9 | 0 B | 0 |
| median:customer:window | shardstat | 9.2 | 8.6 to 10.4 | 5 | 1.0 | 21.7 KB | 0 |
| median:customer:window | DuckDB | 14.0 | 11.4 to 16.5 | 5 | 1.5 | 0 B | 0 |
| median:customer:window | ClickHouse embedded | 25.2 | 19.5 to 27.3 | 5 | 2.7 | 0 B | 0 |

zipf: 64 x 1000000 records, integer keys, seed 29819; embedded engines sorted by ts; 32 cores; Mbit/s (0 is unlimited): workers 100, coordinators 10, initiators 100:

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode | shardstat | 9.3 | 5.4 to 15.3 | 5 | 1.0 | 49.2 KB | 0 |
| mode | ClickHouse cluster, plain | 17388.3 | 17244.9 to 18487.7 | 3 | 1865.9 | 186 MB | 0 |
| mode | ClickHouse cluster, tuned | 272.1 | 258.6 to 334.0 | 5 | 29.2 | 120 KB | 0 |
| mode | Trino | 1108.4 | 960.7 to 1353.5 | 5 | 118.9 | 256 MB | 0 |
| mode | DuckDB | 269.5 | 226.7 to 344.6 | 5 | 28.9 | 0 B | 0 |
| mode | ClickHouse embedded | 419.0 | 310.5 to 527.0 | 5 | 45.0 | 0 B | 0 |
| median | shardstat | 14.3 | 11.4 to 20.1 | 5 | 1.0 | 104 KB | 0 |
| median | ClickHouse cluster, plain | 11308.1 | 11043.4 to 11595.5 | 4 | 791.6 | 118 MB | 0 |
| median | ClickHouse cluster, tuned | 394.3 | 373.1 to 428.9 | 5 | 27.6 | 2.21 MB | 0 |
| median | Trino | 893.6 | 738.7 to 1408.2 | 5 | 62.6 | 6.54 MB | 0 |
| median | DuckDB | 1639.7 | 1382.4 to 1708.8 | 5 | 114.8 | 0 B | 0 |
| median | ClickHouse embedded | 1078.7 | 1003.3 to 1135.4 | 5 | 75.5 | 0 B | 0 |

zipf: 64 x 1000000 records, url keys, seed 29819; embedded engines sorted by ts; 32 cores; Mbit/s (0 is unlimited): workers 100, coordinators 10, initiators 100:

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode | shardstat | 8.3 | 6.2 to 11.3 | 5 | 1.0 | 144 KB | 0 |
| mode | ClickHouse cluster, plain | 55841.2 | 55841.2 to 55841.2 | 1 | 6697.1 | 675 MB | 0 |
| mode | ClickHouse cluster, tuned | 794.0 | 755.3 to 867.0 | 5 | 95.2 | 157 KB | 0 |
| mode | Trino | 4532.4 | 4005.3 to 4864.1 | 5 | 543.6 | 1.26 GB | 0 |
| mode | DuckDB | 696.8 | 689.4 to 832.0 | 5 | 83.6 | 0 B | 0 |
| mode | ClickHouse embedded | 1435.8 | 1279.5 to 1851.7 | 5 | 172.2 | 0 B | 0 |

uniform: 64 x 1000000 records, integer keys, seed 29819; embedded engines sorted by ts; 32 cores; Mbit/s (0 is unlimited): workers 100, coordinators 10, initiators 100:

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode | shardstat | 557.4 | 535.0 to 589.0 | 5 | 1.0 | 102 MB | 0 |
| mode | ClickHouse cluster, plain | 43666.1 | 43666.1 to 43666.1 | 1 | 78.3 | 530 MB | 0 |
| mode | ClickHouse cluster, tuned | 921.6 | 856.0 to 950.6 | 5 | 1.7 | 138 KB | 0 |
| mode | Trino | 1823.7 | 1615.5 to 1954.5 | 5 | 3.3 | 766 MB | 0 |
| mode | DuckDB | 375.6 | 293.8 to 413.1 | 5 | 0.7 | 0 B | 0 |
| mode | ClickHouse embedded | 625.9 | 606.1 to 722.4 | 5 | 1.1 | 0 B | 0 |

## At 2a5e435

On a machine with little other work, except during the first minutes of the first and third comparisons.

zipf: 1 x 100000000 records, integer keys, seed 27031; embedded engines sorted by ts; 4 cores; Mbit/s (0 is unlimited): workers 0, coordinators 0, initiators 100

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode | shardstat | 4.1 | 3.8 to 4.3 | 5 | 1.0 | 3.59 KB | 0 |
| mode | DuckDB | 1550.2 | 1508.7 to 1640.4 | 5 | 379.3 | 0 B | 0 |
| mode | ClickHouse embedded | 1375.3 | 1278.4 to 1487.5 | 5 | 336.5 | 0 B | 0 |
| median | shardstat | 8.7 | 6.4 to 11.9 | 5 | 1.0 | 3.45 KB | 0 |
| median | DuckDB | 3095.9 | 2757.3 to 3915.8 | 5 | 356.1 | 0 B | 0 |
| median | ClickHouse embedded | 2325.2 | 2121.1 to 2485.4 | 5 | 267.5 | 0 B | 0 |
| mode:customer | shardstat | 8.7 | 7.9 to 10.2 | 5 | 1.0 | 3.85 KB | 0 |
| mode:customer | DuckDB | 147.6 | 137.6 to 153.7 | 5 | 16.9 | 0 B | 0 |
| mode:customer | ClickHouse embedded | 885.2 | 836.2 to 911.8 | 5 | 101.5 | 0 B | 0 |
| median:customer | shardstat | 12.5 | 12.0 to 13.7 | 5 | 1.0 | 6.99 KB | 0 |
| median:customer | DuckDB | 142.3 | 123.3 to 148.0 | 5 | 11.4 | 0 B | 0 |
| median:customer | ClickHouse embedded | 800.0 | 727.4 to 858.7 | 5 | 63.9 | 0 B | 0 |
| mode:window | shardstat | 11.2 | 8.7 to 14.9 | 5 | 1.0 | 4.02 KB | 0 |
| mode:window | DuckDB | 1061.6 | 1045.2 to 1134.1 | 5 | 94.5 | 0 B | 0 |
| mode:window | ClickHouse embedded | 1777.0 | 1573.9 to 1797.0 | 5 | 158.1 | 0 B | 0 |
| median:window | shardstat | 10.4 | 9.5 to 15.0 | 5 | 1.0 | 8.18 KB | 0 |
| median:window | DuckDB | 1672.1 | 1523.0 to 1732.3 | 5 | 160.6 | 0 B | 0 |
| median:window | ClickHouse embedded | 1358.2 | 1300.6 to 1511.5 | 5 | 130.4 | 0 B | 0 |
| mode:customer:window | shardstat | 9.6 | 7.8 to 21.5 | 5 | 1.0 | 3.77 KB | 0 |
| mode:customer:window | DuckDB | 104.5 | 100.5 to 107.5 | 5 | 10.9 | 0 B | 0 |
| mode:customer:window | ClickHouse embedded | 826.2 | 810.5 to 864.2 | 5 | 85.8 | 0 B | 0 |
| median:customer:window | shardstat | 9.7 | 8.6 to 10.8 | 5 | 1.0 | 3.48 KB | 0 |
| median:customer:window | DuckDB | 98.0 | 92.0 to 101.1 | 5 | 10.1 | 0 B | 0 |
| median:customer:window | ClickHouse embedded | 641.9 | 622.6 to 716.1 | 5 | 66.4 | 0 B | 0 |

zipf: 1 x 100000000 records, url keys, seed 27031; embedded engines sorted by ts; 4 cores; Mbit/s (0 is unlimited): workers 0, coordinators 0, initiators 100

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode | shardstat | 5.3 | 4.0 to 6.3 | 5 | 1.0 | 3.15 KB | 0 |
| mode | DuckDB | 5864.7 | 5159.2 to 7192.9 | 5 | 1104.7 | 0 B | 0 |
| mode | ClickHouse embedded | 10057.2 | 7503.0 to 12462.3 | 5 | 1894.4 | 0 B | 0 |
| median | shardstat | 6.7 | 6.3 to 7.6 | 5 | 1.0 | 3.45 KB | 0 |
| median | DuckDB | 3246.8 | 2926.2 to 3967.3 | 5 | 482.2 | 0 B | 0 |
| median | ClickHouse embedded | 2382.8 | 1640.5 to 2506.7 | 5 | 353.9 | 0 B | 0 |
| mode:customer | shardstat | 8.2 | 7.9 to 12.2 | 5 | 1.0 | 3.19 KB | 0 |
| mode:customer | DuckDB | 1196.5 | 1112.8 to 1303.1 | 5 | 146.0 | 0 B | 0 |
| mode:customer | ClickHouse embedded | 2554.0 | 2381.3 to 2848.4 | 5 | 311.6 | 0 B | 0 |
| median:customer | shardstat | 8.6 | 7.8 to 9.1 | 5 | 1.0 | 3.35 KB | 0 |
| median:customer | DuckDB | 142.0 | 140.2 to 148.4 | 5 | 16.6 | 0 B | 0 |
| median:customer | ClickHouse embedded | 431.5 | 416.5 to 462.7 | 5 | 50.4 | 0 B | 0 |
| mode:window | shardstat | 9.6 | 6.8 to 17.3 | 5 | 1.0 | 5.58 KB | 0 |
| mode:window | DuckDB | 2752.6 | 2633.2 to 3020.3 | 5 | 285.4 | 0 B | 0 |
| mode:window | ClickHouse embedded | 5245.9 | 4245.8 to 6076.5 | 5 | 543.8 | 0 B | 0 |
| median:window | shardstat | 9.5 | 7.4 to 11.5 | 5 | 1.0 | 8.28 KB | 0 |
| median:window | DuckDB | 1701.1 | 1529.7 to 1951.0 | 5 | 179.8 | 0 B | 0 |
| median:window | ClickHouse embedded | 1239.9 | 977.3 to 1331.4 | 5 | 131.1 | 0 B | 0 |
| mode:customer:window | shardstat | 6.5 | 5.8 to 14.0 | 5 | 1.0 | 5.3 KB | 0 |
| mode:customer:window | DuckDB | 542.7 | 526.7 to 596.7 | 5 | 82.9 | 0 B | 0 |
| mode:customer:window | ClickHouse embedded | 1263.0 | 1235.8 to 1405.5 | 5 | 192.9 | 0 B | 0 |
| median:customer:window | shardstat | 6.8 | 6.3 to 7.1 | 5 | 1.0 | 7.1 KB | 0 |
| median:customer:window | DuckDB | 70.7 | 65.2 to 84.5 | 5 | 10.4 | 0 B | 0 |
| median:customer:window | ClickHouse embedded | 396.4 | 381.3 to 408.8 | 5 | 58.3 | 0 B | 0 |

uniform: 64 x 1000000 records, integer keys, seed 27031; embedded engines sorted by ts; 32 cores; Mbit/s (0 is unlimited): workers 100, coordinators 10, initiators 100

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode | shardstat | 463.8 | 443.2 to 469.8 | 5 | 1.0 | 130 MB | 0 |
| mode | ClickHouse cluster, plain | 43859.7 | 43859.7 to 43859.7 | 1 | 94.6 | 529 MB | 0 |
| mode | ClickHouse cluster, tuned | 977.0 | 960.2 to 997.8 | 5 | 2.1 | 139 KB | 0 |
| mode | Trino | 1814.6 | 1739.6 to 1930.8 | 5 | 3.9 | 766 MB | 0 |
| mode | DuckDB | 378.8 | 374.9 to 398.3 | 5 | 0.8 | 0 B | 0 |
| mode | ClickHouse embedded | 545.5 | 473.5 to 739.1 | 5 | 1.2 | 0 B | 0 |

zipf: 64 x 1000000 records, integer keys, seed 27031; embedded engines sorted by ts; 32 cores; Mbit/s (0 is unlimited): workers 100, coordinators 10, initiators 100

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode | shardstat | 7.7 | 5.7 to 8.2 | 5 | 1.0 | 49.2 KB | 0 |
| mode | ClickHouse cluster, plain | 20211.5 | 19167.1 to 20336.5 | 3 | 2625.5 | 185 MB | 0 |
| mode | ClickHouse cluster, tuned | 286.9 | 279.0 to 324.8 | 5 | 37.3 | 121 KB | 0 |
| mode | Trino | 1119.5 | 1093.8 to 1346.3 | 5 | 145.4 | 257 MB | 0 |
| mode | DuckDB | 224.5 | 216.2 to 255.8 | 5 | 29.2 | 0 B | 0 |
| mode | ClickHouse embedded | 364.6 | 232.2 to 427.2 | 5 | 47.4 | 0 B | 0 |
| median | shardstat | 14.8 | 13.4 to 16.2 | 5 | 1.0 | 89.7 KB | 0 |
| median | ClickHouse cluster, plain | 11741.0 | 11728.4 to 11949.9 | 4 | 791.4 | 118 MB | 0 |
| median | ClickHouse cluster, tuned | 438.8 | 420.0 to 454.9 | 5 | 29.6 | 2.21 MB | 0 |
| median | Trino | 873.0 | 829.0 to 900.8 | 5 | 58.8 | 6.49 MB | 0 |
| median | DuckDB | 2046.6 | 1826.0 to 2095.2 | 5 | 138.0 | 0 B | 0 |
| median | ClickHouse embedded | 1163.4 | 1138.0 to 1314.2 | 5 | 78.4 | 0 B | 0 |

## At d86011b

On the shared machine, with no other work of ours.

zipf: 1 x 100000000 records, integer keys, seed 29047; embedded engines sorted by ts; 4 cores; Mbit/s (0 is unlimited): workers 0, coordinators 0, initiators 100

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode | shardstat | 4.4 | 4.0 to 4.8 | 5 | 1.0 | 3.87 KB | 0 |
| mode | DuckDB | 1621.3 | 1458.1 to 1719.2 | 5 | 365.9 | 0 B | 0 |
| mode | ClickHouse embedded | 1344.4 | 1321.1 to 1452.9 | 5 | 303.4 | 0 B | 0 |
| median | shardstat | 6.4 | 5.3 to 8.9 | 5 | 1.0 | 3.46 KB | 0 |
| median | DuckDB | 2416.8 | 2281.4 to 2547.0 | 5 | 377.6 | 0 B | 0 |
| median | ClickHouse embedded | 2144.2 | 1071.0 to 2188.3 | 5 | 335.0 | 0 B | 0 |
| mode:customer | shardstat | 7.4 | 6.5 to 7.8 | 5 | 1.0 | 3.86 KB | 0 |
| mode:customer | DuckDB | 113.5 | 110.0 to 118.5 | 5 | 15.4 | 0 B | 0 |
| mode:customer | ClickHouse embedded | 765.3 | 713.3 to 831.3 | 5 | 104.1 | 0 B | 0 |
| median:customer | shardstat | 9.3 | 9.0 to 9.6 | 5 | 1.0 | 6.92 KB | 0 |
| median:customer | DuckDB | 122.3 | 114.3 to 127.4 | 5 | 13.2 | 0 B | 0 |
| median:customer | ClickHouse embedded | 716.3 | 685.0 to 748.5 | 5 | 77.2 | 0 B | 0 |
| mode:window | shardstat | 9.6 | 5.4 to 11.3 | 5 | 1.0 | 4.03 KB | 0 |
| mode:window | DuckDB | 752.6 | 677.4 to 821.9 | 5 | 78.5 | 0 B | 0 |
| mode:window | ClickHouse embedded | 1160.3 | 1028.6 to 1244.2 | 5 | 121.0 | 0 B | 0 |
| median:window | shardstat | 4.7 | 4.4 to 6.9 | 5 | 1.0 | 8.21 KB | 0 |
| median:window | DuckDB | 1096.4 | 947.9 to 1107.6 | 5 | 235.0 | 0 B | 0 |
| median:window | ClickHouse embedded | 791.5 | 717.1 to 899.2 | 5 | 169.6 | 0 B | 0 |
| mode:customer:window | shardstat | 5.7 | 4.2 to 5.9 | 5 | 1.0 | 3.25 KB | 0 |
| mode:customer:window | DuckDB | 51.7 | 49.3 to 57.7 | 5 | 9.1 | 0 B | 0 |
| mode:customer:window | ClickHouse embedded | 391.1 | 375.7 to 443.8 | 5 | 68.6 | 0 B | 0 |
| median:customer:window | shardstat | 5.6 | 5.3 to 5.8 | 5 | 1.0 | 7.06 KB | 0 |
| median:customer:window | DuckDB | 60.9 | 59.4 to 66.8 | 5 | 10.9 | 0 B | 0 |
| median:customer:window | ClickHouse embedded | 403.9 | 371.5 to 420.0 | 5 | 72.1 | 0 B | 0 |

zipf: 1 x 100000000 records, url keys, seed 29047; embedded engines sorted by ts; 4 cores; Mbit/s (0 is unlimited): workers 0, coordinators 0, initiators 100

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode | shardstat | 4.7 | 4.4 to 6.1 | 5 | 1.0 | 5.45 KB | 0 |
| mode | DuckDB | 5650.8 | 5306.9 to 5762.9 | 5 | 1190.0 | 0 B | 0 |
| mode | ClickHouse embedded | 9258.3 | 8784.0 to 9608.1 | 5 | 1949.8 | 0 B | 0 |
| median | shardstat | 6.6 | 5.9 to 7.5 | 5 | 1.0 | 7.76 KB | 0 |
| median | DuckDB | 3151.9 | 2477.0 to 3390.6 | 5 | 479.4 | 0 B | 0 |
| median | ClickHouse embedded | 2122.0 | 1995.6 to 2226.2 | 5 | 322.8 | 0 B | 0 |
| mode:customer | shardstat | 6.7 | 6.5 to 9.1 | 5 | 1.0 | 5.45 KB | 0 |
| mode:customer | DuckDB | 1301.9 | 1206.1 to 1363.3 | 5 | 194.6 | 0 B | 0 |
| mode:customer | ClickHouse embedded | 2511.2 | 2252.0 to 2708.9 | 5 | 375.4 | 0 B | 0 |
| median:customer | shardstat | 9.4 | 8.8 to 11.4 | 5 | 1.0 | 7.21 KB | 0 |
| median:customer | DuckDB | 167.6 | 154.9 to 174.2 | 5 | 17.8 | 0 B | 0 |
| median:customer | ClickHouse embedded | 584.5 | 562.9 to 634.3 | 5 | 62.1 | 0 B | 0 |
| mode:window | shardstat | 11.9 | 7.7 to 14.2 | 5 | 1.0 | 5.62 KB | 0 |
| mode:window | DuckDB | 2789.5 | 2734.4 to 2872.8 | 5 | 233.5 | 0 B | 0 |
| mode:window | ClickHouse embedded | 4963.3 | 4525.4 to 5086.1 | 5 | 415.4 | 0 B | 0 |
| median:window | shardstat | 7.5 | 6.2 to 9.3 | 5 | 1.0 | 3.33 KB | 0 |
| median:window | DuckDB | 1521.1 | 1375.1 to 1735.8 | 5 | 202.3 | 0 B | 0 |
| median:window | ClickHouse embedded | 1224.7 | 1076.8 to 1302.4 | 5 | 162.9 | 0 B | 0 |
| mode:customer:window | shardstat | 6.7 | 6.3 to 22.6 | 5 | 1.0 | 5.66 KB | 0 |
| mode:customer:window | DuckDB | 669.6 | 644.8 to 696.4 | 5 | 99.6 | 0 B | 0 |
| mode:customer:window | ClickHouse embedded | 1728.9 | 1628.4 to 1853.3 | 5 | 257.2 | 0 B | 0 |
| median:customer:window | shardstat | 7.4 | 6.7 to 9.6 | 5 | 1.0 | 3.51 KB | 0 |
| median:customer:window | DuckDB | 103.6 | 103.1 to 109.2 | 5 | 14.0 | 0 B | 0 |
| median:customer:window | ClickHouse embedded | 602.8 | 579.9 to 629.7 | 5 | 81.3 | 0 B | 0 |

zipf: 1 x 100000000 records, integer keys, seed 29047; embedded engines sorted by customer,ts; 4 cores; Mbit/s (0 is unlimited): workers 0, coordinators 0, initiators 100

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode:customer | shardstat | 8.2 | 7.9 to 8.4 | 5 | 1.0 | 4.33 KB | 0 |
| mode:customer | DuckDB | 29.7 | 29.2 to 30.4 | 5 | 3.6 | 0 B | 0 |
| mode:customer | ClickHouse embedded | 44.1 | 41.1 to 50.6 | 5 | 5.4 | 0 B | 0 |
| median:customer | shardstat | 9.6 | 9.3 to 10.8 | 5 | 1.0 | 7.95 KB | 0 |
| median:customer | DuckDB | 24.0 | 21.8 to 28.7 | 5 | 2.5 | 0 B | 0 |
| median:customer | ClickHouse embedded | 39.4 | 27.7 to 44.4 | 5 | 4.1 | 0 B | 0 |
| mode:customer:window | shardstat | 7.1 | 5.8 to 9.7 | 5 | 1.0 | 4.02 KB | 0 |
| mode:customer:window | DuckDB | 18.2 | 17.2 to 19.8 | 5 | 2.6 | 0 B | 0 |
| mode:customer:window | ClickHouse embedded | 57.8 | 54.4 to 59.8 | 5 | 8.2 | 0 B | 0 |
| median:customer:window | shardstat | 8.4 | 6.9 to 9.4 | 5 | 1.0 | 7.79 KB | 0 |
| median:customer:window | DuckDB | 16.7 | 16.1 to 18.0 | 5 | 2.0 | 0 B | 0 |
| median:customer:window | ClickHouse embedded | 25.2 | 24.1 to 28.4 | 5 | 3.0 | 0 B | 0 |

zipf: 64 x 1000000 records, integer keys, seed 29046; embedded engines sorted by ts; 32 cores; Mbit/s (0 is unlimited): workers 100, coordinators 10, initiators 100

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode | shardstat | 6.4 | 5.4 to 7.9 | 5 | 1.0 | 49.1 KB | 0 |
| mode | ClickHouse cluster, plain | 18176.2 | 17674.4 to 18493.4 | 3 | 2846.4 | 185 MB | 0 |
| mode | ClickHouse cluster, tuned | 245.4 | 239.9 to 261.0 | 5 | 38.4 | 119 KB | 0 |
| mode | Trino | 880.7 | 749.8 to 1212.6 | 5 | 137.9 | 257 MB | 0 |
| mode | DuckDB | 175.6 | 171.2 to 199.5 | 5 | 27.5 | 0 B | 0 |
| mode | ClickHouse embedded | 298.8 | 208.5 to 368.4 | 5 | 46.8 | 0 B | 0 |
| median | shardstat | 11.1 | 9.3 to 13.0 | 5 | 1.0 | 90.6 KB | 0 |
| median | ClickHouse cluster, plain | 10965.9 | 10909.9 to 11383.5 | 4 | 991.0 | 117 MB | 0 |
| median | ClickHouse cluster, tuned | 382.7 | 369.6 to 388.1 | 5 | 34.6 | 2.2 MB | 0 |
| median | Trino | 608.6 | 595.3 to 673.6 | 5 | 55.0 | 6.5 MB | 0 |
| median | DuckDB | 1670.6 | 1517.7 to 1917.7 | 5 | 151.0 | 0 B | 0 |
| median | ClickHouse embedded | 1022.7 | 517.4 to 1179.5 | 5 | 92.4 | 0 B | 0 |

zipf: 64 x 1000000 records, url keys, seed 29046; embedded engines sorted by ts; 32 cores; Mbit/s (0 is unlimited): workers 100, coordinators 10, initiators 100

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode | shardstat | 6.3 | 5.9 to 9.5 | 5 | 1.0 | 141 KB | 0 |
| mode | ClickHouse cluster, plain | 56351.9 | 56351.9 to 56351.9 | 1 | 8930.6 | 674 MB | 0 |
| mode | ClickHouse cluster, tuned | 815.7 | 747.4 to 825.4 | 5 | 129.3 | 154 KB | 0 |
| mode | Trino | 3549.6 | 3053.4 to 3657.5 | 5 | 562.5 | 1.26 GB | 0 |
| mode | DuckDB | 544.4 | 519.8 to 778.1 | 5 | 86.3 | 0 B | 0 |
| mode | ClickHouse embedded | 1212.1 | 999.6 to 1347.1 | 5 | 192.1 | 0 B | 0 |

uniform: 64 x 1000000 records, integer keys, seed 29046; embedded engines sorted by ts; 32 cores; Mbit/s (0 is unlimited): workers 100, coordinators 10, initiators 100

| Query | Engine | Median ms | Range ms | Runs | Time ratio | Bytes on the links | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|
| mode | shardstat | 334.2 | 317.4 to 377.0 | 5 | 1.0 | 116 MB | 0 |
| mode | ClickHouse cluster, plain | 43555.6 | 43555.6 to 43555.6 | 1 | 130.3 | 530 MB | 0 |
| mode | ClickHouse cluster, tuned | 865.1 | 795.7 to 913.9 | 5 | 2.6 | 136 KB | 0 |
| mode | Trino | 1557.4 | 1498.3 to 1656.1 | 5 | 4.7 | 766 MB | 0 |
| mode | DuckDB | 305.2 | 277.8 to 312.6 | 5 | 0.9 | 0 B | 0 |
| mode | ClickHouse embedded | 594.5 | 467.5 to 752.2 | 5 | 1.8 | 0 B | 0 |

## The tuned peers on one day

| Class | Queries | shardstat ms | DuckDB 1.5.1 | ClickHouse 26.7 | Ratio | With tiers |
|---|--:|--:|--:|--:|--:|--:|
| Rankings, all customers | 77 | 18 | 884 | 1,165 | 44 | 3.0 |
| Rankings, one customer | 39 | 8.7 | 12 | 20 | 1.3 | |
| Percentiles, all customers | 43 | 20 | 45 | 61 | 2.2 | |
| Percentiles, one customer | 15 | 7.4 | 5.6 | 10 | **0.7** | |
| Sums and counts, all customers | 13 | 11 | 46 | 39 | 2.6 | |
| Sums and counts, one customer | 9 | 5.2 | 9.4 | 18 | 1.8 | |
| Flat keys | 4 | 38 | 44 | 120 | 1.2 | |
| All | 200 | 14 | 87 | 125 | 5.8 | 2.1 |

That is one run of `bench/peers.sh tuned-day -seed 7` with release 0.3.0: one warm day of 10^8 `cdn` records on one core of a busy machine, with the engines alternated. Times and ratios are geometric means,
and a ratio uses each query's faster peer. Every answer of every engine was right. The setup favours the peers, which get their best plan in hindsight, return IDs in place of URLs, and have no HTTP or receipts.

## The month mix

M6 asks for 10x the faster tuned peer on the month mix, and no class under 2x. All runs had three days of 10^8 `month` records with seed 61, on virtual machines with 32 AMD EPYC cores and 128 GiB.

### Method

In sequence, the engines would load for over half an hour, and their tables do not fit the 78 GB of free disk. So they load concurrently, the peers' tables are on a RAM disk, and each engine runs each query on a core of its own.
That makes the conditions unequal: only shardstat reads a disk, and DuckDB may keep 32 GB in its buffers, against a worker's 4 GiB.

| Choice | Reason |
|---|---|
| Evict the files, and restart no engine | It is M1's condition. In a dry run on a busy machine, no query took a restarted worker under 94 ms, which would have measured the start. |
| ClickHouse merges all tables at once, from blocks of 10^7 rows | One `OPTIMIZE FINAL` after another loaded in 20 minutes; this takes 8.5. |
| The second worker is stopped, and builds no day files | As in setup D. It would answer hedges on the same core. |

### Runs

1. **`b5555074`: no result.** After the load, the second worker was killed, and the first restarted with `--shared-core`. It reported ready, but the first query failed after 5 minutes with `no copy of shards [w0] answered before the timeout`.
   The worker's log was not kept, and the cause is unknown. The same steps pass with 7.5 x 10^6 records. The harness now restarts both workers before it stops one, and without that flag.
2. **`eaebd8b5`: 44 queries**, in the table after this list. The worker built two day files at once and then the third, probably for lack of disk space, so the load took 21 of the run's 24 minutes.
   There was no warm-up, so these are the first queries after a start of the worker. The sample has no flat ranking, and half of it reads one customer.
3. **The peers alone, all 200 queries**, with every answer right. Other benchmarks used 28 of the cores for part of the time, and the first 44 queries took 1.16x as long as in run 2. shardstat's side, warm and evicted, was lost with [the ten-day run](release-040-measurements.md#the-ten-day-run-that-failed).
4. **shardstat alone at `b89dd8a2`**, on an idle machine: `shardstat bench --queries month --count 200 --warmups 0 --query-seed 61` draws the same queries, with the other flags of setup D. On a RAM disk, three runs had geometric means of
   23.5, 22.2 and 21.7 ms, each after a start of the worker. One run with `--evict` on the virtual disk had 32.2 ms. All 800 answers were right.
   The table of [performance.md](../docs/performance.md#against-tuned-duckdb-and-clickhouse) joins the first of them with run 3: **3.9x**. The peers never ran with evicted files, so the 2.9x of the evicted run has unequal conditions.

Run 2 had 1.7x, or 0.8x with tiers:

| Class | Queries | shardstat ms | DuckDB 1.5.1 | ClickHouse 26.7 | Ratio |
|---|--:|--:|--:|--:|--:|
| Rankings of URLs, all customers | 12 | 69 | 2,097 | 2,588 | 27; 1.4 with tiers |
| Rankings of URLs, one customer | 9 | 47 | 14 | 15 | **0.2** |
| Percentiles, all customers | 6 | 83 | 97 | 159 | **1.2** |
| Percentiles, one customer | 8 | 32 | 24 | 24 | **0.6** |
| Sums and counts, all customers | 2 | 102 | 51 | 48 | **0.4** |
| Sums and counts, one customer | 3 | 14 | 11 | 11 | **0.6** |
| Rankings of clients, all customers | 1 | 159 | 20,860 | 14,131 | 89 |
| Rankings of clients, one customer | 2 | 247 | 262 | 287 | **0.9** |
| Percentile of the latency | 1 | 52 | 24 | 21 | **0.4** |
| All | 44 | 56 | 112 | 128 | **1.7** |

| Run 3: geometric means, ms | Queries | DuckDB | ClickHouse | The faster | With tiers |
|---|--:|--:|--:|--:|--:|
| Client, all customers | 5 | 2,576.0 | 2,106.9 | 1,860.7 | 1,860.7 |
| Client, one customer | 5 | 42.1 | 88.6 | 35.9 | 35.9 |
| Flat | 6 | 17.4 | 31.3 | 17.4 | 17.4 |
| Latency, all customers | 8 | 245.4 | 350.9 | 214.1 | 214.1 |
| Percentile, all customers | 29 | 89.7 | 116.4 | 85.8 | 85.8 |
| Percentile, one customer | 28 | 15.5 | 14.8 | 12.4 | 12.4 |
| Ranking, all customers | 54 | 2,015.9 | 2,628.8 | 1,809.4 | 95.5 |
| Ranking, one customer | 46 | 18.0 | 18.3 | 15.1 | 15.1 |
| Sum or count, all customers | 9 | 61.4 | 43.4 | 37.8 | 37.8 |
| Sum or count, one customer | 10 | 16.8 | 18.7 | 14.5 | 14.5 |
| All | 200 | 107.4 | 123.8 | 92.2 | 41.6 |

### What stands in the way

10x needs a geometric mean of about 9 ms, and 2x in each class needs 6 to 8 ms for one customer's rankings, percentiles and sums. In run 4 those classes take 8 to 12 ms, and the fastest query 2.6 ms, with HTTP and its receipt. All six flat rankings lose, at 84 ms against 17; the peers' ties are not timed.
A table that is sorted by customer answers 84 of the 200 queries in 12 to 15 ms, so the goal depends on fixed costs more than on scans.

These queries of run 2 lost by the largest factors. Six of the eight select a prefix of the URL, which the peers get as a customer and a directory. None was profiled.

| # | shardstat ms | Faster peer | Query |
|--:|--:|--:|---|
| 5 | 111 | 12 | `SELECT url, count(*) FROM requests WHERE ts >= '2026-01-03T00:23:09Z' AND ts < '2026-01-03T12:53:09Z' AND url LIKE '/847e-c0274/video/%' AND response_bytes >= 10567 GROUP BY url ORDER BY count(*) DESC, url LIMIT 1000` |
| 4 | 58 | 8 | `SELECT mode() WITHIN GROUP (ORDER BY url) FROM requests WHERE ts >= '2026-01-01T21:54:12Z' AND ts < '2026-01-02T06:42:09Z' AND response_bytes >= 2641957 AND url LIKE '/ce96-c1158/api/%'` |
| 21 | 49 | 8 | `SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY response_bytes) FROM requests WHERE ts >= '2026-01-01T23:15:58Z' AND ts < '2026-01-03T14:39:00Z' AND cache_status = 'EXPIRED' AND url LIKE '/77dd-c0897/video/%'` |
| 34 | 56 | 10 | `SELECT url, sum(response_bytes) FROM requests WHERE ts >= '2026-01-02T23:25:58Z' AND ts < '2026-01-03T07:58:03Z' AND status = 200 AND url LIKE '/4626-c0158/css/%' AND response_bytes >= 2508 GROUP BY url ORDER BY sum(response_bytes) DESC, url LIMIT 100` |
| 43 | 49 | 9 | `SELECT mode() WITHIN GROUP (ORDER BY url) FROM requests WHERE ts >= '2026-01-01T09:57:30Z' AND ts < '2026-01-01T22:09:19Z' AND url LIKE '/d92b-c0856/video/%' AND cache_status = 'HIT' AND response_bytes >= 1485673` |
| 38 | 27 | 5 | `SELECT url, count(*) FROM requests WHERE ts >= '2026-01-01T18:30:00Z' AND ts < '2026-01-03T18:30:00Z' AND customer = '145a-c4791' GROUP BY url ORDER BY count(*) DESC, url LIMIT 100` |
| 28 | 31 | 6 | `SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY response_bytes) FROM requests WHERE ts >= '2026-01-01T18:30:00Z' AND ts < '2026-01-03T18:30:00Z' AND cache_status = 'EXPIRED' AND customer = 'fbe4-c4386'` |
| 22 | 32 | 7 | `SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY response_bytes) FROM requests WHERE ts >= '2026-01-03T07:20:26Z' AND ts < '2026-01-03T19:57:12Z' AND url LIKE '/f2db-c1989/img/%'` |
