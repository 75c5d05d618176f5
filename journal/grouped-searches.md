# One search for all groups, and the keyed exchange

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

DuckDB needs 4.7 CPU seconds for the same records in one process. About a fifth of what remains is garbage collection, because a verifier turns its groups into rows of values for the general steps.

## Wrong guesses

- Slices were first sized by their bytes on the wire. An entry of 14 bytes takes 500 in a verifier, and a node of 128 MiB ran out of memory. A report now carries the memory of its largest merge.
- A minimum of 131,072 samples a round made a percentile per customer send 4.4% of a table of 300,000 records. The history checker found it. A round now samples a fixed share of the values.
- Reading a fresh hash table's slots ahead of the search, to overlap cache misses, put a third of the profile in the kernel: a read maps the zero page, and the write faults again. Clearing the table first removed most of that.
- A time bucket was assumed to be one range of timestamps, and so one group number. Where a zone sets its clocks back across the bucket's start it is two, and two numbers for one key would break the residual's bound.

## Not done

- All-tied groups send every key, although each task's first k keys would do.
- A ranking of several keys numbers every distinct tuple of a segment in a hash table, which is 60% of its time. The stored counts of the last key bound the tuples' and could skip most rows.
- The keyed exchange reads segments even where day summaries have its groups.
