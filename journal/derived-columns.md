# Expressions as keys, arguments and conditions

## Problem

`mode(split_part(url, '?', 1))`, `median(bytes * 8 / time_taken)` and `WHERE origin_time > time_taken` need values that no segment stores.
Top-k, percentiles, aggregates and filters all work on dictionary codes.

## Options

Only the last two were built and timed.

| Option | Outcome |
|---|---|
| Evaluate the expression per row inside each operator | Rejected: every operator needs a second path, and a URL that occurs a million times is split a million times. |
| Copy the selected rows into a new segment with the computed columns | Rejected: it also copies the stored columns that the query reads, and loses their indexes. |
| Rewrite to a predicate on a stored column, or to a time bucket (chosen where possible) | Uses the indexes, and computes nothing. |
| Evaluate once per distinct input among the selected rows, and attach the result as an in-memory column (chosen otherwise) | The usual builder writes it, so no operator has a case for it. |

The second choice is least effective for a timestamp, whose values are almost all distinct. If an expression cannot change within a minute, such as
`extract(hour FROM ts)`, the planner states that as `TimeStride`, and the scan evaluates one time per minute. That took the query from 481 to 71 ms.

## First version

10^7 synthetic CDN records, two workers with two threads each, and DuckDB with four threads. Medians of three runs, on a shared machine under heavy load.

| Query | shardstat, ms | DuckDB, ms |
|---|---|---|
| Counts by `extract(hour FROM ts)` | 71 | 466 |
| Median of `bytes * 8 / time_taken` | 488 to 593 | 393 to 564 |
| A regular expression on `url` | 590 | 380 |
| Top keys of `split_part(url, '?', 1)` | 1,277 | 725 |
| `origin_time > time_taken` | 217 | 24 |

With mostly distinct texts, the new dictionary was sorted, which a hash aggregation would not need. With two inputs, the evaluator ran once per row.

## Second version

CPU milliseconds of all nodes in `bench/questions`, at 10^7 records on a shared machine. Changes within one step were not timed separately.

| Question | First version | Step 1 | Step 2 | DuckDB | Step 1 | Step 2 |
|---|--:|--:|--:|--:|---|---|
| `top_url_prefixes` | 3,257 | 1,632 | 1,417 | 2,054 | Results in order are kept, and only the others are hashed, sorted and merged. No symbol table is trained. | Recycled buffers |
| `regexp_count` | 1,335 | 725 | 816 | 1,572 | A search for the required literal, then a lazily built automaton of at most 256 states | |
| `column_comparison` | 609 | 218 | 73 | 92 | Vector kernels | Rows with a NULL input are skipped. A condition gets no block sums, which took 25%. |
| `median_throughput` | 1,922 | 1,059 | 955 | 831 | Vector kernels | Recycled buffers |
| `top_denied_networks` | 265 | 258 | 174 | 222 | | Recycled buffers, and pages written without a buffer per section |

The kernels need no masks for errors or NULLs, as had been assumed. They handle only ordinary values, and any exception sends its 1,024 rows to the scalar evaluator, which alone defines errors.

## Memory

The values stayed in memory for the query's rounds, so the URLs of several weeks exceeded the budget. Only the last option was built.

| Option | Outcome |
|---|---|
| Evict a column, and compute it again | Rejected: a search that exceeds the cache would pay for all expressions in every round. |
| Run the operators on one segment at a time | Rejected: top-k bounds need all segments of a task at once. |
| Write the column to a scratch file, and read it through the page cache (chosen) | It already was a page file, so no operator changes. |

Computing a column also needs memory. Segments run in parallel while memory is spare. Otherwise one runs at a time per worker, and its batches are halved until they fit.
With 1 GiB workers, the mode of `host || reverse(url) || user_agent` over 10^7 records took 18 s and 60 scratch files, and the busy worker's resident memory peaked at 411 MiB.
With 192 MiB workers, eight questions with derived columns still agreed with DuckDB, and took 1.6 to 4 times their usual CPU time (one run each).

## Arguments without a column

A count or a sum needs no sorted dictionary, which for arithmetic on two columns is most of the work. Such an argument is now evaluated a vector at a time while the rows are scanned.
`avg(time_taken - ttfb)` per PoP went from 638 to 318 ms of CPU; DuckDB takes 108. The counting round and the search of a grouped query also share the columns that they do need.

The key of a histogram, such as `floor(log(bytes))`, is a step function of a sorted dictionary. A galloping search finds each step, and gives up when the steps are too short to pay for it.

The stride of a minute for zoned expressions had needed a window after 1973, so counts by local weekday and hour over a whole table evaluated every second: 7,111 ms of CPU. The scan now decides by each time, and takes 250 ms.
