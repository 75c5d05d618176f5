# Exact top-k: one report format, and the steps that use it

## Problem

An exact top-k over 1,000 shards must not ship every (key, count) pair. A one-process model that came with the design put that at 2,988 MB for Zipf 1.0 and
8,686 MB for near-uniform keys (**model results**). The same model gave TPUT 33 MB on regional top-100, and no pruning at all once the k-th total falls below
the task count; and it gave hash-bucket bounds 2,252 MB on near-uniform keys. Everything below was measured on 1,000 processes x 10^6 records on one 32-core
machine that other jobs shared, so bytes are reliable and times only indicative. Final figures are in docs/performance.md.

## One report for every step

Heavy hitters, TPUT's threshold and bucket bounds are the same report with different parameters: entries with an *excess*, and one *residual*. Reports add, and
a node shortens one by moving an amount from every excess to the residual, as Misra-Gries summaries merge. That left two list types, buckets and keys, and made
the TPUT baseline 20 lines.

Verification asks for "all keys in these hash buckets" rather than sending keys down the tree. The alternative, broadcasting the finalists' full keys, needs a
round that resolves hashes to keys first and a key lookup in every segment. Keys going up cost the same bytes at worst, and far fewer when each task has few of them.

## Options tried

| Change | Query | Before | After |
|---|---|---|---|
| Aggregators get 30% more residual per level than their tasks (with the tasks' share cut from 0.5 to 0.45, and the estimate kept across the round) | regional 0.8, top-100 | threshold round 5.67 MB, busiest node 1.03 MB, 15,171 candidates at the driver | 3.52 MB, 0.49 MB, 312 survivors |
| Prefix length from the matching records instead of all records | the same, 1.3% customer and a window | threshold round 12.2 MB | 6.6 MB |
| Estimate the bound by a hash-only round before a threshold, and shorter first lists | regional 0.8, top-1,000 | 59.9 MB | 41.3 MB |
| Try a threshold whenever rows, not only tasks, can prune | top-1,000 of a 1.3% customer | 9 rounds through the sweep, 40.2 MB | 4 rounds, 34.5 MB |
| Columns by the square root of the volume instead of 512 KB each at a quarter of the volume | near-uniform mode | refine in 7 columns, busiest node 11.5 MB | 28 columns, 6.8 MB (mean 4.6 MB) |

## Wrong guesses

- **"Only tasks need a threshold."** With the whole residual spent at the leaves, an aggregator forwards the union of 32 disjoint lists, and the driver's link
  carried 1 MB, 80 ms. A small share spent on the merged report is worth more than the same share at the leaves.
- **"40-bit hashes do not collide among 1.4 x 10^7 keys."** About 90 pairs do, and their summed counts (164) look like the winners (122). The first version verified
  the apparent winner, proved a bound of 84, concluded that the bounds were useless and started over; a repeated query then cost 2.38 GB. Verification now repeats with 128 times more candidates.
- **"Survivors are few."** On a tiny selection nearly every key ties: naming 24,867 survivors to 1,000 tasks took 37.7 MB, for keys that weigh 1.5 MB. The search now shuffles when that is cheaper.
- **"No survivor in the pilot slice means few survivors."** At 16 bits the slice has 32 buckets. On regional Zipf 0.4 it saw none where 3% survived, and the mode's refinement sent 128 MB through the tree in 1.6 s (on 100 machines).
  The plan now assumes that the slice missed 1.5 survivors, and the refinement is routed by the real survivor count.
- **"The bound from the pilot should be as high as possible."** It is for one query, but then no slack is left to reuse the bounds after more data arrives. The sweep lowers it when that costs under 25%.

## Reuse after more data

The plan was to let verifiers cache their totals: about 14,000 keys each, lost whenever a verifier is replaced. The driver instead keeps the sweep's few thousand
largest upper bounds and its residual. A later query finds the largest increase of any key in the new batches alone, adds it to all of them, and verifies the
few that still matter. No other node keeps state.

## Not built

Fewer bits in the first sweep, with survivors returned to each task as positions in its own report. By the sweep's own cost formula, 27 bits would move about 1.7 GB instead of 2.3 GB.
But eight times as many entries would pass through the refinement, each relay would decode its inputs twice, and the round is bound by CPU on the test bed. The wait matters more than the bytes.

## Near-uniform keys on a small cluster

This was the one comparison that we lost: on 64 x 10^6 records, 557 ms against 376 ms for DuckDB with all records in one process. Each link carries 1.6 MB each way, which takes 130 ms. The rounds showed 106 ms of pilots and 131 ms of refinement.
Milliseconds at p50, three alternated runs, each design added to the one before; the machine got busier during the third run of the last two.

| Design | Runs | Bytes |
|---|---|---|
| Before | 452, 515, 481 | 104 MB |
| A pilot of 1/1024 of the records, at least 65,536 (kept) | 406, 403, 423 | 116 MB |
| Verifier count by a square-root cost rule that includes the selection's size (kept) | 388, 359, 618 | 122 MB |
| Refinement bytes weigh double when choosing the bucket width (rejected) | 340, 339, 417 | 121 MB |

The last design buys time with finer buckets. By the cost formula, one more bit would take regional Zipf 0.4, measured at 0.88% of the raw size, over the 1% promise; that was not run. On 1,000 workers the two kept designs went from 3.2 s and 2.29 GB to 2.75 s and 2.28 GB (one pair of runs).

## Bytes against the exponent

One machine, 1,000 workers x 10^6 records, at df4efbb with seed 27011: `bench/targets.sh T5`. The mode and the top-100 in percent of the raw size, three checked queries each. Other jobs shared the machine.

| Exponent | Shared | Regional | Hash |
|--:|---|---|---|
| 0.2 | 0.28, 1.6 | not run | not run |
| 0.4 | 0.0014, 0.011 | 0.31, 0.85 | 0.16, 0.32 |
| 0.6 | 0.0015, 0.031 | 0.0097, 0.081 | 0.0076, 0.17 |
| 0.8 | 0.0016, 0.014 | 0.0048, 0.019 | 0.0022, 0.037 |
| 1.0 | 0.0017, 0.012 | 0.0028, 0.0077 | 0.0024, 0.0079 |
| 1.2 | 0.0017, 0.011 | 0.0025, 0.0068 | 0.0026, 0.0070 |
| 1.5 | 0.0017, 0.010 | 0.0025, 0.0066 | 0.0025, 0.0064 |

With 10^8 keys: 0.0015 and 0.26 at exponent 0.4, and 0.0017 and 0.012 at 1.0. With 10,000 records per worker: 0.15 and 2.0; with 1,000: 1.4 and 10.

At cd76060, seed 29011 gave the same table from exponent 0.4, to within one in the last digit, but 3.2 for the top-100 of 10,000 records per worker.
At 419b8d6, seed 30051 and exponent 0.2 gave 0.28 and 1.6 (shared), 4.5 and 6.4 (regional), and 0.16 and 0.19 (hash).
