# Runs with the default thresholds at the customer's sizes

## Questions

Fault tests shrink every threshold, so they do not show these. Each needs more disk, memory or processes than one machine has to spare.

1. Do one-core workers with days of 10^8 records keep accepting writes and answering within `--memory` while ingest, dashboards, day-file builds, a retraction, a backup and a killed worker coincide?
2. Do 1,000 small workers with 90 days survive a lost zone and a rebalance, and does every backlog drain?

Each run used separate virtual machines, and `shardstat bench`, which checks every answer against its generator. Each ran once, so its times are no benchmark.

## Days of 10^8 records

One shard of the `month` workload had four days of 10^8 records, with two copies. Each worker had one core, `--memory 8GiB` and 24 GB of disk. During the load, a second sender
wrote a small batch at a time to the same table, and its batches were retracted before the checked queries. Those were 6 dashboard queries a second and one analyst without pauses,
beside 1,200 records a second, day-file builds, a backup to an S3 server and a worker that was killed for 60 s.

| | First run | Second run |
|---|---|---|
| Code of the load; of the queries | `c7899c6d`; `b22ad4d9` | `e6e73c3f`; `d3bcdd4a` |
| Workers | 4 | 8, with a rebalance during the queries |
| Slowest acknowledgement of the second sender during the load | 12.6 s | 6.7 s |
| Retraction of its batches | 1,935 in 12.4 s | 1,405 in 9.8 s |
| Answers, all right and without an error | 4,966 in 300 s | 12,350 in 551 s |
| Dashboard p50, p99 and maximum, ms | 71, 4,017, 14,954 | 50, 1,130, 4,990 |
| Slowest acknowledgement beside the queries | 136 ms | 110 ms |
| Backup of 13 GB | 309 s | 413 s |
| Peak RSS of a worker, of 8,192 MiB | 7,888 | 7,895 |

The first run found a bug: a worker whose disk was too small for a build waited without a message, and its backlog never drained. It now logs the wait. With eight workers, every backlog of that run drained,
and 3,400 further answers were right. In the second, the backlogs drained within 11 minutes, and 200 further queries over several days were right.

Not shown: a retraction during checked queries, several shards of this size, and a change of day by the clock. Only the ingested records passed into a fifth day.

## 1,000 workers

25 machines with 4 cores ran 40 workers each, with `--memory 320MiB`. 960 shards had 90 days, so 86,400 extents. Each shard got a batch a second beside the checked queries.
A partition cut off one of three zones and the leader until repair had ended. After it healed, 40 workers joined, and a rebalance ran.

| | First run | Second run |
|---|---|---|
| Code | `c7899c6d`; the added workers `b22ad4d9` | `f1d2b418` |
| Answers, all right and without an error | 6,425 | 6,020 |
| Repair of 56,960 extents, after its delay of 15 minutes | About 4 minutes | 4.7 minutes |
| Slowest acknowledgement, at the partition | 8.6 s | 8.6 s |
| Slowest query | 10.9 s, as the partition healed | 3.2 s, during the rebalance |
| Rebalance | About 75 s | 71 s |
| Peak RSS of a worker; of a coordinator with 8 GiB | 238; 789 MiB | 258; 804 MiB |

No extent was under-replicated or moving at the end. The queries ran in phases of 20 s, with pauses of 5 to 15 s for their check, so a slower query could have fallen into a pause.
The extents had about 100 KB of raw data each, so these times show the cost per extent, and not that per byte.
