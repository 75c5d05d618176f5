# Serving dashboards

## Where the time went

8 one-core workers with 512 MiB and 8 days of 714,000 `month` records each, on a RAM disk, during ingest. The machine's load average was 30 to 60 on 32 cores, which about
doubles CPU times: an empty query took 0.43 ms per worker, against 0.19 ms on an idle machine. Times are the CPU time of all workers per query, one query at a time.

| Part | ms | Least possible | How that is counted |
|---|--:|--:|---|
| Scans | 18.0 | 0.4 | 44,000 matching rows per worker in the mean, at 1 ns |
| Garbage collection | 3.6 | 0 | |
| Rounds: 1.46 of them, with the driver | 5.5 | 0.5 | Four system calls of 10 µs per call and worker |
| All | 27.1 | 0.9 | 1,000 queries a second leave 8 ms, and the three analysts need half of that |

The cost hardly depended on the data: the ten largest customers took 34 ms, and those beyond the hundredth 22 ms. Each day file cost 0.75 ms per worker, to decode directories, to plan and to allocate.

## Day files for thin days

A build that ignored the day files was faster on every workload. ms of CPU time per query, one run each:

| Records per day and worker | 714,000: day files | segments | 3,000,000: day files | segments |
|---|--:|--:|--:|--:|
| Dashboards | 27.1 | 11.3 | 5.1 | 6.5 |
| Production mix | 49 | 25 | 17 | 12 |
| Month mix | 91 | 37 | 32 | 22 |
| The bill | 6,014 | 4,894 | 1,096 | 1,570 |
| A mode per customer | 12,527 | 1,497 | 961 | 441 |

The right half has one shard and 6 days. A day file's gain is that it replaces 24 segments and their dictionaries, and a day of up to 4 million records is one segment. So the least size for a day file went
from 2^18 to 2^21 records. Such days also take 33 bytes per record instead of 80.
