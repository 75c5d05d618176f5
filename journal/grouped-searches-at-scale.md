# Searches for all groups on 1,000 workers

[grouped-pilot-and-short-hashes.md](grouped-pilot-and-short-hashes.md) continues this entry.

## Problem

The goal is a mode, a top 3 and a p95 for each of 5,000 customers, and a p95 for 8,640 time buckets, in 1 s on the test bed: 1,000 workers with 10^6 records of `cdn` on 32 cores.
That allows 32 ms of CPU per worker. [The first design](grouped-searches.md) had never run there. **The goal is missed, by a factor of 1.1 to 3.2.** The rounds, at most 4, are within their limit of 8.

## The test bed

A quiet virtual machine (AMD EPYC, AVX2 only), data in `/dev/shm`, `--memory 384MiB`. Each cell is the median of 5 queries in one run, in ms. The answers of these runs were not checked.

| Query | a323029 | 942beee | Rounds of a323029, ms | Share of the raw bytes, a323029 |
|---|--:|--:|---|--:|
| Mode per customer | 2,300 | 2,169 | count 264, heavy hitters 783, threshold 158, verify 807 | 0.89% |
| Top 3 per customer | 3,308 | 3,048 | 192, 1,043, 28, 1,237 | 1.54% |
| p95 per customer | 1,564 | 1,141 | count 226, pivots 496 and 609, fetch 129 | 0.49% |
| p95 per 10 seconds | 3,773 | 3,202 | 484, 1,700, 690, 673 | 0.99% |
| p95 per 5 minutes | 1,142 | no result | 29, 745, 355 | 0.14% |

The machine's 125 GB are barely enough. The run of 942beee was killed for lack of memory in its last set, and the other ended with 5 GB free, so both may include the effects of that.
An earlier run was killed while all workers built their summaries; a local cluster now starts those in turns. With the launcher's default of 256 MiB, a worker keeps its records in
two segments, the smaller one without stored hashes. On 36 workers the top 3 then took 791 ms, against 608 ms with one segment and an earlier commit.

### Profile

Shares of all cores' time at 942beee. No function of the search exceeds 7%.

| | Mode | Top 3 | p95 per customer | p95 per 10 seconds |
|---|--:|--:|--:|--:|
| Idle, waiting for links or the driver | 17% | 39% | 20% | 9% |
| Kernel: switches, sockets, clearing new pages | 29% | 12% | 17% | 28% |
| Largest item of the search | unpacking codes, 3% | unpacking codes, 2% | finding the bounds' codes, 6% | partitioning, 8% |

### Roofline

These are estimates from the figures above. A call costs about 180 µs on both sides together, because each process wakes with cold caches.

| Part | Mode, ms | Top 3, ms |
|---|--:|--:|
| The round that counts | 200 | 200 |
| The calls of two exchanges, with about 20 columns each | 250 | 250 |
| The result on the coordinator's link of 10 Mbit/s: 154 and 456 KB | 125 | 365 |
| Left for all scans and merges, per worker | 14 | 6 |

A small customer has about 20 records per worker, and its leaders less than one each. A worker must therefore list about 200,000 hashes for the top 3, and later decode about 10,000 URLs.
The goal needs another protocol: one without the counting round, whose verification does not send each leader's text from every worker.

## Designs

Times on 4 cores are from a shared machine, and vary by a third or more between runs. Only changes that are listed alone were timed alone.

| Design | Result |
|---|---|
| Each node takes a quarter of its own k-th total for its residual, instead of listing 1.5 k + 3 keys. Hashes are stored, a small group is verified by hashing it, and dictionaries are read for many groups at once. | 36 workers, top 3: the threshold round has 68 groups instead of 4,064. The query fell from 2,128 to 608 ms, but only the first run had bandwidth limits. On 1,000 workers that round has 21 groups. |
| Pooled buffers, and one page lookup for neighbouring groups | 36 workers, p95 per 10 seconds: 574 to 509 ms, with a bucket lookup that has no unpredictable branch. No clear gain for the p95 per customer. |
| Only as many columns as the relays need, samples read at single rows, a verification that skips blocks, varints without branches | The second column of the first table |
| Fetch a bracket with up to 12 values per task, which saves the time buckets a round. It is in 942beee. | Removed: on 1,000 workers on separate machines the query sent 1.53 GB, which is 1.4% of the raw bytes, instead of 1.11 GB. |
| Hashes of the listed keys, kept for the verification | Removed, since stored hashes replace them |

The divisor of 4 is a compromise. Regional keys make a worker's k-th total about twice its share of the group's, so a divisor of 2 would leave no margin. Only 4 was measured.

## One large task

A task that has all records finalizes its own report, and a large merge runs on all threads. A streamed pass selects large groups by vector comparisons, skips the rows on one side of all brackets,
and thins the large groups even if some small ones must be read whole. Before, one bucket of late records made it partition every row.

One shard of 10^8 `cdn` records, one thread and 3 GiB, warm; all answers of the second column were right. The machine was busier during that run.

| Query | Best earlier run, ms | Checked run, ms |
|---|--:|--:|
| Mode per customer | 599 | 968 |
| Top 3 per customer | 1,162 | 1,357 |
| p95 per customer | 417 | 483 |
| p95 per 5 minutes | 1,055, before the mixed thinning | 656 |
| p95 per 10 seconds | 1,316 | 1,822 |

In a cluster the last two are exchanges, which partition the rows. That path last took 1,055 and 1,899 ms here, finalization included. Day summaries serve only the counting round.

`wide` with 5 x 10^7 records and 4 threads; the medians of three alternated runs in ms, with checked answers:

| Query | Before | After |
|---|---|---|
| hourly_median_bytes | 173, 126, 149 | 91, 96, 129 |
| five_minute_p95_ttfb | 228, 197, 204 | 109, 99, 165 |
| top500_customer_p95_ttfb | 159, 161, 126 | 75, 76, 127 |
| hourly_mode_client_ip, whose scan is unchanged | 326, 353, 301 | 269, 272, 558 |

The median per customer of `bench/questions` took 150 ms against DuckDB's 95. In four runs it now took 81, 112, 129 and 97 ms against 91, 104, 117 and 104, with 0.75 to 0.85 times DuckDB's CPU.
The counting round and the driver's steps, about 25 ms, use few threads.

## Wrong guesses

- Costs per worker were estimated from warm loops. With 1,000 processes every pass starts from memory, and took about three times as long.
- More samples beside the small groups that are fetched anyway save a round, but raised the bytes by half. Only a single task, whose samples cross no link, takes them.
