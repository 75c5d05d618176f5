# Exact percentiles in three rounds

## Problem

Bisection over a 64-bit range takes up to 64 rounds, and a round costs at least 7 ms on the test bed. The design's model reached 3 or 4 rounds with 16 samples per shard (**model result**).

## Decisions

- **Reports carry a variance.** The bracket is 3.5 standard deviations wide. Each task and each thinning aggregator adds its own variance, so one rule covers sorted and random samples, uneven tasks, and any tree.
- **Evenly spaced pivots come late.** The design added 15 to every round, for a worst case of 16 rounds. A filtered task would compare every value with each of them, where a bracket needs two comparisons.
  Five sampled rounds followed by 63 pivots a round keep the same bound: 5 + ceil(64 / 6) = 16. A property test with deliberately misleading samples checks it.

## Options tried

Median of 10^9 log-normal values on 1,000 workers; candidates are the exact counts left after each round.

| Samples per task | First round's variance | Fetch limit | Candidates | Rounds | Bytes |
|---|---|---|---|---|---|
| 16 | that of 16 random draws | 32,000 | 2.9 x 10^7, 2.7 x 10^5 | 4 | 0.68 MB |
| 32 | that of the 256 draws that a scan really sorts | 64,000 | 9.4 x 10^6, 42,574 | 4 | 0.82 MB |
| 32 | the same | 128,000 | | 3 | 0.61 MB |

The first row was a wrong guess about our own scan: it draws eight times more values than it returns, and the search assumed that it did not. The second missed
three rounds only because the estimated bracket, with its margin, was just above the fetch limit.

## Few tasks, many segments

On one worker with 10^8 records, the minimum sample of 4,096 was most of the work: each sample costs eight random reads. Milliseconds at p50, three alternated runs each, 4 threads:

| Minimum sample | Unfiltered | One customer and a window |
|---|---|---|
| 4,096 | 5.9, 4.9, 7.9 (3 rounds) | 8.8, 8.3, 17.4 |
| 1,024 (kept) | 3.5, 3.4, 4.1 (4 rounds) | 5.2, 5.3, 6.8 |
| 512 | 3.3, 2.9, 3.6 (4 rounds) | 4.8, 6.7, 5.2 |

That experiment exposed another wrong guess: that a task's sample has the error of one sorted run. Each segment is sampled from its own offset, so a 30-day window had brackets that were too narrow,
and some searches took 6 rounds. Sources now list their runs; the longest of 200 windowed searches fell from 6 rounds to 4 on 10^8 records, and from 6 to 5 on 30 days of history. The sample also grows with the square root of the extent count.

## Distinct values

With 63 random bits per value, the median missed 100 ms on separate machines. On one machine it took 77 ms, of which 25 ms passed outside the rounds: the driver allocated a string
for each fetched value, and sorted them by comparison. Integer samples are now sorted by radix, a report's keys share one allocation, and a weight that all samples have is sent once.
Together with the shorter task list: p50 49 ms, p99 54 instead of 88 ms, and 1.46 instead of 1.61 MB (one run each). The last round still takes 21 ms, because an estimated 250 KB cross the driver's link.

## Disjoint ranges

When each worker has its own range of values, the median took 152 ms on one machine, against a goal of 100 ms. Its 143 ms on separate machines had been
put down to slow rounds and an unavoidable last one. The second half was a wrong guess. The fetch took 88 ms, and 767 KB of it crossed one link.

Eight workers under one aggregator held the whole bracket. The aggregator reduced their 32,000 samples to its limit of 256, so the stride grew 125 times instead of 4, and the next bracket had over 100,000 values.
One snapshot always draws the same samples, so repeating one median shows one outcome: on another seed it took four rounds and 63 ms. The designs therefore ran 100 random fractions,
and 80 percentiles of random windows (fractions 0.5, 0.5, 0.95 and 0.99). One run each, seed 30001; all answers equalled the first row's.

| Design | Unfiltered: p50, p90 in ms | Rounds | MB | Windows: p50, p90 |
|---|---|--:|--:|---|
| Before | 204, 276 | 3.4 | 1.6 | 217, 296 |
| A fetch limit of 32,000 instead of 128,000 | 85, 95 | 4 | 1.1 | 183, 240 |
| Aggregators keep 1,024 samples | 105, 137 | 3 | 2.0 | 167, 206 |
| An aggregator's stride is at most 16 times the probe's | 64, 75 | 3 | 0.9 | 158, 208 |
| 8 times | 52, 61 | 3 | 0.8 | 162, 190 |
| 4 times (kept) | 41, 46 | 3 | 0.8 | 157, 186 |
| The same, and a filtered count marks the shorter side of the pivot (kept) | 41, 46 | 3 | 0.8 | 101, 133 |

A factor of 4 is what aggregators already applied to evenly spread values, so those keep their bytes. The last row matters only for hashed columns: a worker whose values were all below the bracket marked all its codes to count them.

Two alternated pairs on other distributions (seed 30002, the same queries) ran while the host took about half of the CPU time, so they show neither a gain nor a loss. The p50 in ms, before and after:

| Values | Unfiltered | Windows |
|---|---|---|
| Distinct | 172, 188; 141, 132 | 338, 371; 189, 240 |
| Log-normal, normally 27 unfiltered | 103, 97; **166, 248** | 112, 88; **153, 232** |

The log-normal runs kept their rounds and bytes, and their unfiltered case was repeated below. Distinct values and log-normal windows have no alternated runs on a quiet machine.

Alternated on a machine that ran nothing else, `3003a35` against `df51f95`, seed 30011, all checked. p50 / maximum in ms, by run:

| Queries | Before | After |
|---|---|---|
| Disjoint, 30 unfiltered | 123 / 168, 136 / 157, 129 / 150 | 40 / 50, 41 / 46, 38 / 43 |
| Disjoint, 30 with the mix's filters | 131 / 250, 153 / 322, 140 / 268 | 101 / 164, 99 / 167, 105 / 145 |
| Log-normal, 60 unfiltered | 27 / 32, 31 / 39, 27 / 34 | 25 / 36, 27 / 35, 27 / 33 |

What remains in a filtered query is the few workers inside the bracket, each of which builds a histogram of all its 10^6 values in one thread.
Marking the shorter side is done by the histogram alone. In `Column.MarkCodes` it would also serve wide range filters on hashed columns; that was not built.
A fetch limit in bytes was not built either. On distinct values, a fetch just below the limit takes 65 ms where another round would take about 20, but only because the test bed's links are 100 times slower than production's.

## Buckets

Rounds of exact buckets have since replaced the evenly spaced pivots, and most second and third samples. See [filters-and-ranks.md](filters-and-ranks.md#rounds).
