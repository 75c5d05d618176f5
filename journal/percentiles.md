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
