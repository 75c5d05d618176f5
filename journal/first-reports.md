# Top-k in two rounds: the first reports, and small segments

## Problem

On 1,000 workers a round costs 16 to 22 ms whatever it carries, and the planner had been tuned on at most 48 workers of production size. On the test bed, segment
format 2 had made a top-1,000 twice as slow as in release 0.1.0.

Most figures come from an in-process run of the real search on real segments, with reports merged in a tree of fan-in 6. It shows rounds and bytes exactly. Its times, and those
of the 48-worker cluster, are from a machine that other jobs shared, and repeat within about 15%.

## Large tasks

700 tasks of 10^5 `cdn` records were planned as if each had 10^8, which stands for a short window or a selective filter. Of 181 distinct rankings of the production mix, 25 took a third round, nearly always an exchange of
every key. The largest was an unfiltered top-100 by bytes, with 825 MB.

| Cause | Change | Example | Before | After |
|---|---|---|---|---|
| One large object puts a key among the heaviest of its task, so 5 x k keys left a residual above the k-th sum. | Sums list 16 x k keys. | Top-100 by bytes | 3 rounds, 825 MB | 2 rounds, 17 MB |
| A residual of one record per task exceeds a k-th count below the task count. | A task with at most 128 x k records, and at most 65,536, lists every key, and a report without a residual may be that long. | Top-100 with `MISS` | 3 rounds, 73 MB | 2 rounds, 30 MB |
| The same in 16 segments of one task, each with a threshold of one row | The task merges all its keys if its thresholds hide its own k-th key. | Top-1,000 with status 503 over 19 hours, one full-size worker replicated | 4 rounds, 151 ms of CPU | 2 rounds, 94 ms |

No ranking of the 181 takes a third round now. On the replicated full-size worker, 7 of 90 top-1,000 queries and 5 of 250 other rankings still take 3 or 4.

Two smaller changes were not measured by themselves. Leaders are verified instead of tightened before a threshold, so that no round is left if the bound then prunes. And the route of a verification
allows for compressed texts: without that, the estimate for a top-1,000 of `cdn` exceeded the limit of the tree.

**Serial reads.** On separate machines, the status 503 query once spent 10 s in its threshold round. The round merged the segments by key, which searches every dictionary for its ranges and read each page of hashes
by itself: 8,700 reads in sequence on a cold cache. A sparse selection now uses the hash partitions, and loads their pages in parallel. No call site of that query has more than 60 serial reads left. It was not timed on those machines again.

## Small tasks

They needed a round for an estimate, often a second to improve it, a threshold and a verification. On 400 tasks of 10^5 `analyst` records, with the time that the links of one path need at 100 Mbit/s:

| Design | Top-1,000: rounds | MB | Link ms | Top-100: rounds | MB | Link ms |
|---|--:|--:|--:|--:|--:|--:|
| Short first lists, then a threshold | 4 | 13.4 | 51 to 96 | 3 | 2.4 | 11 to 15 |
| The lists of large tasks (rejected) | 2 | 24.3 | 91 to 171 | 2 | 4.5 | 23 to 27 |
| Those, shortened by each aggregator against its own k-th excess (kept) | 2 | 16.8 | 72 to 112 | 2 | 3.3 | 12 to 18 |

An aggregator's own k-th excess is a threshold that needs no estimate. Large tasks do not use it for a large k, because each further survivor costs a lookup in every segment. Sums do not either: the k-th sum of a few tasks says little about the bound.

Other distributions keep about their bytes. One unfiltered top-100 each, on 1,000 tasks of 10^5 records and 10^6 integer keys, planned as for 10^6 records; rounds and MB:

| Routing, exponent | Before | After |
|---|---|---|
| Regional, 0.8 | 3, 6.7 | 2, 5.8 |
| Regional, 0.6 | 4, 26.5 | 4, 24.8 |
| Regional, 0.4 | 8, 116.6 | 8, 116.7 |
| Shared, 0.4 | 5, 17.0 | 5, 17.1 |
| By hash, 0.6 | 4, 16.2 | 4, **18.7** |
| By hash, 1.0 | 2, 3.3 | **3, 4.0** |

Where each key lives on one task, an aggregator's k-th excess does not grow with its tasks, and the deductions of all of them come close to the bound.

## Small segments

In time order, each list and each lookup scanned the key column again. CPU per worker and query in ms, on 48 workers of 10^6 `analyst` records, each change added to the one before:

| Design | Top-100 | Top-1,000 |
|---|--:|--:|
| Release 0.1.0, two runs | 1.15, 1.24 | 3.5, 4.0 |
| Format 2, two runs | 2.5, 2.8 | 7.7, 7.6 |
| One scan into a table of one byte per key, which all rounds use | 2.0 | 5.7 |
| Pooled lists, and prefetched hashes in lookups | 1.9 | 5.3 |
| Two rounds, two runs | 1.7, 1.6 | 4.4, 5.0 |

Listing up to 32,768 keys without hash partitions gained 5 to 15% in the in-process run.

## The test bed

1,000 workers on a quiet machine with 32 cores, alternated with release 0.1.0. `analyst` had 5 x 10^5 records per worker and ran during 1,000 batches/s; `zipf` had 2 x 10^5. Cells are p50 / p99 in ms.

| Set | 0.1.0 | `49b3c02` |
|---|---|---|
| The mix, 200 queries | 47 / 126, 47 / 134, 49 / 121 | 66 / 205 (unchecked: timeout), 59 / 160, 58 / 136 |
| Top-1,000, 15 queries | no result: its check timed out. An earlier run took 299 / 330. | 345 / 439, 353 / 465, 351 / 443; 468 / 713 before |
| Zipf mode, 150 queries | 11 / 15, 11 / 16, 11 / 17 | 14 / 31, 14 / 31, 13 / 30 |
| Load in million records/s: `analyst`; `zipf` | 7.5; 20.5 | 9.1; 19.1 |

At `21b4578`, the regional top-100 of 10^6 records per worker took 2 rounds and 5.5 MB, in three checked queries.

## Misses

**The test bed is still slower than with release 0.1.0.** The profile of a top-1,000 is flat: no function has 5%. Finding candidates through the hash index takes 11%, because a prefix cannot use the frequent values;
listing and hashing keys takes about 25%, allocation 10% and merging 10%. Release 0.1.0 stored its dictionaries in hash order and gave frequent keys dense codes, so it did none of the first two. On 1,000 workers the survivors of a top-1,000 often need a round that tightens them.

The Zipf mode copied a summary's whole list of keys, which probably made all workers collect garbage in the same few queries. It now copies only the leaders, which took the CPU per worker from 0.33 to 0.30 ms (0.21 in release 0.1.0). On the test bed at `21b4578`, three alternated runs of 300 queries then took 14 / 23 ms each, against 11 / 14 to 16.

## Wrong guesses

- That the direct sweep suits every small selection. It is right for flat keys only: a skewed one fits the tree if the aggregators may drop the keys that occur once.
- That summaries made the mode slow. Without them it costs the same.
