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

## Measurements

10^7 synthetic CDN records, two workers with two threads each, and DuckDB with four threads. Medians of three runs, on a shared machine under heavy load.

| Query | shardstat, ms | DuckDB, ms |
|---|---|---|
| Counts by `extract(hour FROM ts)` | 71 | 466 |
| Median of `bytes * 8 / time_taken` | 488 to 593 | 393 to 564 |
| A regular expression on `url` | 590 | 380 |
| Top keys of `split_part(url, '?', 1)` | 1,277 | 725 |
| `origin_time > time_taken` | 217 | 24 |

With mostly distinct texts, the new dictionary is sorted, which a hash aggregation would not need. With two inputs, the evaluator runs once per row
and is not vectorized. The values stay in memory for the query's rounds, so the URLs of several weeks exceed the budget. A stored generated column has none of these costs.
