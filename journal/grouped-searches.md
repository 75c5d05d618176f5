# One search for all groups, and the keyed exchange

[grouped-searches-at-scale.md](grouped-searches-at-scale.md) continues this entry with 1,000 workers.

## Problem

A mode or percentile with `GROUP BY` was one search per group, each with a scan of its own: 500 groups took 1,259 rounds and 6.2 s on one worker, and more than 1,000 were refused.
Every `GROUP BY` was limited to 100,000 groups, even in a subquery, and there was no `count(DISTINCT)`.

All times below are from a shared 32-core machine with a load average of 50 to 230. CPU times are the more reliable figures, and even they vary by a third.

## Decisions

- **Count first.** The ordinary aggregate round lists the groups with their sizes. It costs a round, but every later probe then has one stride or one share of the residual for all tasks.
  Samples need no weights, so a relay concatenates them without decoding, and small groups are fetched whole at once.
- **Verifiers decide, the driver only keeps brackets.** The driver of 5,000 groups receives a few numbers per group and round, not their samples.
- **The margin grows with the number of targets.** At the 3.5 standard deviations of a single search, some of 5,000 guesses would miss in most rounds, and each miss costs rounds for the whole query.
- **Relays prune too.** A small customer has about 20 records per worker, and no worker can exclude any of its keys. A row of 32 workers can, so each merge spends what is left of its share of the residual.
- **One fallback.** Ties, sums that are not positive, and an estimate that a hash collision has inflated all end in the same way: the group is sent whole, by key. The proof uses exact totals only.
- **The keyed exchange follows a failed tree round.** Nothing predicts the number of groups. The failed round took 40 to 350 ms of queries that take seconds.

## Scans: partition or stream

The 32 columns of an exchange ask a task for different groups, in 32 requests. Scanning for each would cost 32 passes a round, so a task partitions its rows by group once.
That was the only design at first, and it is the wrong one for a large task: 4 bytes per row do not fit in a small node, and each round then partitions again.

One worker, 3 x 10^7 records of `wide`, 4 threads; CPU milliseconds per query:

| Design | Median per hour | p95 per 5 minutes |
|---|--:|--:|
| Partition once, then a pass over it per round | 347 | 606 |
| Sample a sixteenth of the rows, one streaming pass, then only the kept brackets | 227 | 312 |

Both remain: a request that has all groups streams, and the columns of an exchange share a partition. The driver uses one column when a task's partition would not fit.

## Many workers

144 workers with 10^6 records of `cdn` each, 100 Mbit/s links and 5,000 customers:

| Query | Rounds | CPU per worker, ms | Share of the raw bytes |
|---|--:|--:|--:|
| p95 per customer | 5 | 53 | 0.66% |
| p95 for 576 buckets of 5 minutes | 3 | 27 | 0.25% |
| Mode per customer | 4 | 75 | 0.93% |
| Top 3 per customer | 4 | 141 | 1.94% |

One second for 1,000 such workers on 32 cores allows 32 ms each, so the searches per customer would miss it. The profile is flat: decoding URLs is the largest item, at 11%.
Most customers have so few records per worker that every key's hash must be listed, and each candidate's URL is sent by every worker that has it.
The 15,000 rows of the top 3 also take 0.35 s to cross a coordinator's link of 10 Mbit/s.

## The keyed exchange

The 95th percentile of each customer's sums per 10 seconds, on the same worker. Each row includes those above it.

| Change | CPU, s |
|---|--:|
| First version, with a day summary being built meanwhile | 19.2 |
| Tags and overlapped cache misses in the table of code pairs, buffers that double, no merge on a single task | 8.5 |

Monthly billing on 16 workers with 10^6 records each, where nearly every record is a group of its own:

| Change | CPU, s | Bytes |
|---|--:|--:|
| A merge on the task, the relay and the verifier, with 256 MiB per node | 38.7 | 399 MB |
| Recycled tables, with 1 GiB per node | 34.7 | 397 MB |
| Merges only on the verifiers, once a slice has shown that few entries share a group | 25.9 | 457 MB |

DuckDB needs 4.7 CPU seconds for the same records in one process. About a fifth of what remained was garbage collection, because a verifier turned its groups into rows of values for the general steps.

## Series

The 95th percentile of each customer's sums per 5 minutes, on 10^7 records of 3,000 customers and 4 cores (`bench/questions`, `customer_billed_rates`). Each row includes those above it.
The second is from a profile, and the others are the benchmark's medians. In four runs the last took 0.93 to 1.15 times the CPU of DuckDB, and 0.97 to 1.24 times its wall time.

| Change | CPU, ms |
|---|--:|
| A row of values per group | 3,540 |
| The verifier ranks totals in place, and a task sorts its groups so that it decodes and hashes each customer once | 2,640 |
| A customer's buckets are one entry. A task numbers its groups by a counting sort, and a verifier merges one customer at a time | 1,123 to 1,238 |

Removing the rows was not enough: each group still went through two large hash tables, with its customer's name. On 36 workers with 10^6 records of `cdn` and 1 GiB each,
the query fell from 379 to 160 ms of CPU per worker and from 381 to 112 MB.

The remaining profile is flat: merging series 20%, encoding them 18%, numbering rows 12%, selecting each slice's rows 8%, garbage collection 5%, and the failed tree round 4%.

## The cost per group

36 workers with 10^6 records of `cdn` each and no bandwidth limits, CPU milliseconds per worker. These are two alternating runs; the figures for 144 workers above were taken under a higher load, and are not comparable.

| Change | p95 | Mode | Top 3 |
|---|--:|--:|--:|
| Before | 29, 30 | 52, 53 | 85, 88 |
| Group keys decoded in sequence; a payload's reader advances an offset, which needs no write barrier | 27, 28 | 50, 51 | 86, 87 |
| A part keeps the hashes of the groups that it has listed whole, so their candidates need no search of the hash index; reports are allocated at their expected size; ascending probes skip the hash lookup | 26, 28 | 47, 47 | 76, 77 |

The mode and the top 3 still exceed 32 ms. Decoding and hashing the listed URLs is 17% and 23% of them, searching the hash index 13% and 9%, reading each group's codes in every round 11% and 7%, and finding their runs 9% and 7%.
Hashing a whole dictionary once in sequence was estimated at 13 ms per worker, and was not tried: it could help the top 3, but not the mode.

The median per customer of `bench/questions` fell from 402 ms of CPU to between 294 and 349, mostly because its segments no longer decode 3,000 names at random.
That is 0.99 to 1.14 times the CPU of DuckDB in four runs, but about 1.5 times its wall time.
What remains is the partition (17%), reading and decoding samples (12%), the verifier (12%), and finding the codes of the brackets' bounds (7%).

With 100,000 groups, 750,000 records and four workers of 1 GiB, the p95 takes 3 rounds, and the mode and the top 3 take 4. Such small groups are sent nearly whole: 0.6 to 1.7 times the raw bytes.

## Wrong guesses

- Slices were first sized by their bytes on the wire. An entry of 14 bytes takes 500 in a verifier, and a node of 128 MiB ran out of memory. A report now carries the memory of its largest merge.
- A minimum of 131,072 samples a round made a percentile per customer send 4.4% of a table of 300,000 records. The history checker found it. A round now samples a fixed share of the values.
- Reading a fresh hash table's slots ahead of the search, to overlap cache misses, put a third of the profile in the kernel: a read maps the zero page, and the write faults again. Clearing the table first removed most of that.
- A time bucket was assumed to be one range of timestamps, and so one group number. Where a zone sets its clocks back across the bucket's start it is two, and two numbers for one key would break the residual's bound.

## Not done

- All-tied groups send every key, although each task's first k keys would do.
- A ranking of several keys numbers every distinct tuple of a segment in a hash table, which is 60% of its time. The stored counts of the last key bound the tuples' and could skip most rows.
- Only a last key that is a time bucket forms series. An outer aggregate of an expression, such as a percentile of `sum(bytes) * 8`, and an outer sum, mode or `FILTER` still make a row of each group.
- The keyed exchange reads segments even where day summaries have its groups.
