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

## Cached partial results

### Options

| Option | Outcome |
|---|---|
| Whole answers by snapshot | Only for queries that run at the same time. During ingest every snapshot differs, and a window that ends now has another start in each. |
| One result per extent, on its worker | Rejected by calculation. The residuals of 30 shortened lists add up, a hit merges 30 results on every worker, each worker needs the memory for all dashboards, and a hedge finds nothing. |
| The matching rows of a filter, on the worker | The only design that lets a page's six queries share a scan, and so the only one that helps a customer's first page. Not built: it needs a third scan engine, and at 10^8 records a day it fits only the customers beyond the 1,400th, who have 13% of the pages. |
| Add and subtract the records that enter and leave the window | It still opens a segment at each end in every query, which is most of what remains below. Extremes cannot be subtracted. |
| **One merged result per round on the driver, for an earlier view and the window's whole hours** | Kept. The memory is spread over the drivers, the workers need no state, and today's extent is covered without knowing what is sealed. |

The three pieces of a round travel in one call, because a second call would cost as much as the edge's scan. For that, a part has the index of its piece.

Later rounds hit as often as the first: in 3,000 queries, every verification and every fetch of a query with a hit was one too. That needs a fixed seed for the samples, and record counts that are rounded to four bits.

### The condition

A kept result is the operation's result on the checkpoint's extents that overlap the middle. It is used only if the query has each of those extents with the same token, the same retracted batches and at least as many batches.
The other two pieces are the exact complement. `TestCachedResultsStayExactWhileWindowsSlideAndSnapshotsChange` compares with a naive computation on both sides of that condition, with records within a microsecond of the hours; 400 seeds passed.

| With | What happens |
|---|---|
| A retry, a hedge or another driver | The pieces are parts of one task, so the coverage check counts each. Another driver has its own cache. |
| A request that is an hour late | It names its view, like any other. |
| A retraction, or its end | The extent's retracted spans differ, so the result is computed again. |
| The expiry cutoff | Beside a lower bound it is part of the window, and otherwise of the key. An expired extent is missing from the query, which is a miss. |
| A pin or an old snapshot | It hits if it has all batches of the checkpoint. Otherwise its own view becomes a checkpoint. |
| A late record | It is in a batch after the checkpoint, and those are read for the whole window. |
| `ADD COLUMN`, `DROP COLUMN` | The operation names columns by ID and type, and has the expression of a generated one. |
| A drop and a reused name; a restore | The key has the table's ID and the catalog's generation, and the extents have other IDs or tokens. |
| A lookup; a token's condition | The operation has the lookup's digest and the condition. The key also has a digest of the token's restriction, so not even the time of a hit crosses between two. |
| A repair | Replicas come from the query's own view. |
| No reachable copy | The kept piece needs none, so such a query can be answered, exactly, until the coordinator knows of the outage. |
| A crash, a full disk | The cache is only in memory. |
| The memory budget | It has a class of its own, taken from the page cache. A checkpoint counts in full, although views share extents. |

The history checker passed with 12 and 16 extra readers and 2 lifecycle clients, through kills, pauses, restarts and isolation of the leader.

### Gain

CPU ms of all workers per query. The same pages ran three times, so the third pass has only hits. A query of under 2^21 records per worker is never cached. Single runs on a busy machine:

| Data | Queries that can hit | First pass | Second | Third | Without the cache |
|---|--:|--:|--:|--:|---|
| 8 workers, 35 days of 714,000 records | 16% | 14.0 | 15.1 | 12.1 | 18.7, 20.0, at a higher load average |
| 4 such workers | 16% | 7.6 | 7.6 | 6.0 | 7.4, against 8.1 in the same overloaded first pass |
| 1 worker, 4 days of 10^8 records, seed 1 | 78% | 5.9 | 4.2 | 2.8 | 5.2, 4.8, 4.7 |
| The same, seed 2 | 89% | 6.7 | 3.9 | 2.9 | 4.5, 3.3, 3.4 |

**A cache is not the way to the goal on this benchmark.** It saves 12 to 40% once it is warm, and costs 9 to 49% while it fills. In 20 s from a cold start, about half of the pages are, by calculation, the first of their customer and window.
It stays on because a dashboard runs for hours, because a hit's cost does not grow with the window, and because a query that never repeats is not divided.

## The fixed cost of a call

4 workers with 1,000 records a day, a coordinator and the client on 4 cores, at 1,200 queries a second. Three alternated runs:

| Change | CPU ms per query | Goodput |
|---|---|---|
| Before | 1.60, 1.67, 1.60 | 1,135, 1,149, 1,086 |
| Stacks grow in one step; sessions end behind a long query (kept) | 1.45, 1.52, 1.48 | 1,231, 1,155, 1,152 |
| And shared messages: a page's queries go to one driver, and a frame waits 2 ms for others while its connection has other calls | 1.55, 1.56, 1.59 | 918, 900, 821 |

Shared messages were removed again. All system calls together take a tenth of a worker's time, the timers probably cost what the writes save, and this is their best case: with 64 drivers, a link has about 100 calls a second.
On 40 workers they made no difference either (18.7 and 18.8 ms against 19.4 and 18.6).

Each time series also searched a segment's times for the same bucket bounds, which took 7.4% of the time. With `segment.MinuteIndex` it took 4.0%, before the hints were scaled to the rows.

## Where the time went after that

4 one-core workers with 35 days, one query at a time, in ms per query and worker, at a load average of 40 to 100:

| Window | Share of queries | ms | Share of the time |
|---|--:|--:|--:|
| 30 minutes, 6 hours | 29% | 1.0, 1.4 | 18% |
| A day | 49% | 1.2 | 31% |
| 7 days | 15% | 2.4 | 19% |
| 30 days | 7% | 8.0 | 32% |
| All | | 1.9 | |

The goal leaves 0.5 ms beside the analysts, and the limit is about 0.1. Three things stand in the way:

- **The smallest query takes 0.8 ms:** half an hour of a customer beyond the hundredth. It opens yesterday's segment and today's small ones, and a hit costs no less. No function of the program has more than 3% of the mix's profile.
- **A window's edge costs nearly as much as its day,** because a segment is sorted by customer and URL, so the time filter reads all rows of the customer.
- **The month does not fit the page cache.** A 30-day query reads and decodes 5 to 10 MB again, and the collector, with little room beside that cache, takes 18% under load.

On 1,000 workers that shared 4 cores, with 100 records a day, a query took 0.65 ms per worker including its scans. On 40 workers it took 0.48 ms, of which 0.27 were not scans; at 1,100 queries a second on 4 workers, 0.15 ms were neither scans nor the driver.

Three coordinators with 35,000 extents and 200 batches a second answered 1,240 queries a second without receipts and 1,420 with them, on 4 cores for all three, which they saturated. The queries had no record in their window.
That is 2 ms each, of which 0.3 ms lists the extents under the consensus lock. 2,000 a second were not shown.

## The steady state

3 one-core workers with 512 MiB and 35 days of 714,000 records, on a RAM disk, during ingest. Three coordinators and the client shared 3 other cores. The machine's load average was 30 to 200,
and the same run varied by a third. Its processor has no counters for instructions. With 8 workers, each has 3/8 of this driver's work.

ms of CPU time per query and worker, from profiles. "Before" is the second half of an overload of 30 s, in which the coordinators shared the workers' cores, and "after" that of 100 s at 600 queries a second:

| Part | Before | After | Least possible | How that is counted |
|---|--:|--:|--:|---|
| Collector: marking and sweeping in the background | 0.80 | 0.10 | 0 | |
| Rankings, with their allocations and assists | 0.75 | 0.35 | 0.05 | All scans: 44,000 matching rows at 1 ns |
| Totals and time series | 0.32 | 0.15 | | |
| Percentiles | 0.24 | 0.12 | | |
| Driver, messages, system calls and scheduling | 0.54 | 0.34 | 0.06 | 1.5 rounds of four system calls of 10 µs |
| All | 2.65 | 1.06 | 0.11 | |
| The three coordinators together | 2.7, with the refusals | 1.7 | 0.15 | One HTTP exchange and one call; snapshots can be shared |

The columns differ in more than the code, so the fair comparison is this one: alternated overloads of 16 s from a cold start, without analysts, with a new seed for each pair.

| | Goodput | ms per answer and worker |
|---|---|---|
| Before | 438, 506, 368 | 2.07, 1.83, 2.37 |
| After, with the changes in [admission.md](admission.md#overload-on-workers-with-cores-of-their-own) | 676, 786, 1,044 | 1.41, 1.19, 0.91 |

| Change | By itself | Cost |
|---|---|---|
| The page cache links its entries by index: 4 pointers per page instead of 11 | 2.44 to 2.22 ms, one run each | |
| The page cache leaves 48 MiB more. The runtime's overhead had left 18 MB between two cycles | 40 to 25 cycles per GB allocated | 13% less cache at 512 MiB, and 1.6% at 4 GiB |
| A time series lists the buckets of its rows, not of their blocks, and takes the next bucket from the minute index | It had 9.7% of the profile of 30-minute pages, and 3.5% of the mix | One more pass over up to 1/128 of the rows |
| A job that keeps its core ignores the yields of the next 125 µs | They had 4.6% of the mix | A new query waits that much longer |
| Sections are found in an array of their tags | The search had 2% | 8 bytes per section |

| Tried or estimated | Outcome |
|---|---|
| Cache windows from 2^18 records, which includes a day | Pages of a day alone fell from 1.02 to 0.90 ms. The mix took 1.15 and 1.05 ms against 1.14, so the limit stays. |
| Merge today's small segments at once while queries are frequent | Not built. It would save about 3 segments of 15 µs per query, and cost 15 ms a second. |
| Pool the histograms, block readers and samples | Not built. No site has over 0.8% of the time in the allocator. |

What stands in the way of 1,000 queries a second beside the analysts:

- **Three analysts alone use 74% of these cores.** Keeping their p99 leaves the dashboards about 0.4 ms per query.
- **Pages of 30 minutes, which read almost nothing, take 0.60 ms.** A query allocates 800 objects and 176 KB per worker, and the allocator has 17% of the profile. No function of the program has more than 3%.
  Each query compiles its filter for yesterday's segments and for today's small ones, and a ranking or a percentile has two rounds. The next step would be to share that among a page's six queries.
- **The cache fills slowly.** Windows over a day hit in 15% of the first 10 s, and in 68% after 90 s. Until the pages are loaded, for about 20 s, 600 queries a second have a p99 of 1 to 2 s; afterwards 0.06 to 0.75 s, depending on the machine.

## A merged query that fails

After the leader's error, all followers ran at once. Now one of them runs for the others, and they take its error, because it started after they had arrived. The error of their first leader may be older than they are.

A follower that took over microseconds before its own timeout also replaced the evidence of an outage by none, so the others reported `timeout`. That failed a test in 14 of 240 runs.
