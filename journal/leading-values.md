# Short lists of the most frequent values

## Problem

Two regressions since release 0.3.0 had no known cause: a top-100 on 100 workers with 10^6 records each was 10 to 20% slower, and a cold mode of 30 days that are too thin for day files read over 3% of the stored bytes.

Both have one cause. That release answered such queries from [day summaries](day-summaries.md), whose lists were sorted by count and held the keys. Thin days now use their segments.

| Evidence | Work per segment |
|---|---|
| `perf` on all processes, mode: 19% of the CPU time; top-100: 8% | Two passes over up to 8,192 frequent values, to list 49 or 750 |
| The same, top-100: 20% | Small tasks are asked for hash prefixes. The frequent values decide only whole hashes, so each candidate went through the hash index and decoded a group of numbers. |
| A build that logged each read, integer keys: 292 of 475 KB | Eleven dictionary pages, for the keys of the leaders. Texts took 80 KB of hot texts and 33 KB of hot codes. |
| The same: 180 KB | The frequent values, once to decode them and once to search them |

**Wrong guess:** the wider tree. Merges are 3% of the CPU time of a top-100.

## Options

| Option | Outcome |
|---|---|
| Read the frequent values once | By calculation 5.7% for integers and 2.4% for URLs, and no less CPU time. Not built. |
| Keep a histogram with the decoded directory | Removes one pass, and no read. Not built. |
| Whole hashes for small tasks too | 11 more bits for every entry of the first round. Not built. |
| **Store the 128 and the 1,024 most frequent values, with their keys** | Chosen. |

A list has its values in the order of codes and of hashes, their counts, and their keys if those fit 16 KiB. It also lists every light value that shares a hash prefix with a listed one.
The prefix is 4 bits longer than the dictionary's codes, which adds about 6% of entries or fewer. A search of 100 workers uses longer prefixes, so the list decides them.

## Conditions

| Use | Holds if | Otherwise | Tested outside it by |
|---|---|---|---|
| As a directory | It has more keys above its residual than the task lists, the part has all rows but a few, and there is no sum or pattern | The frequent values | `TestLeadingValuesGiveTheTotalsOfNaiveGrouping` |
| To find hashes | The range lies within one prefix and has a listed value | The frequent values and the hash index | `TestLeadingValuesDescribeTheRows`: ranges of 0 to 22 bits, and two texts with one hash. It fails without the check of the prefix. |
| To read keys | The code is listed, and the list has keys | The hot keys and the dictionary | The same test |

## Results

`shardstat bench --days 30 --records 15000000 --queries mode,median --cold`, on 2 workers; 4 for `history` before and in 0.3.0. Shares of a copy; every answer was checked.

| Workload | Mode before | Mode after | Median, unchanged | Top-100 after | Bytes per record |
|---|--:|--:|--:|--:|---|
| `history`, integer keys; 0.3.0 read 0.28% | 7.1% | **0.09%** | 0.6% | 2.4%, from 26% | 13.4 to 13.5 |
| `zipf --key-type url` | 3.4% | **0.14%** | 0.46% | 1.2% | 17.7 to 17.8 |
| `cdn` | 3.4% | **0.85%** | 0.37% | 4.6% | 22.1 to 22.2 |

The rest of the mode of `cdn` is lookups through the hash index.

`bench --workload zipf --workers 100 --records 1000000` on four cores of a busy machine, with unlimited links; p50 in ms, alternated. "After" has the [shorter commits](one-round-trip-commits.md) too.

| | 0.3.0 | Before | After |
|---|---|---|---|
| Seed 61: mode | 10.1, 9.0, 9.9 | 12.3, 11.1, 10.8 | **7.8, 8.4, 7.8** |
| Top-100 | 22.6, 20.3, 22.3 | 26.6, 25.7, 25.2 | **19.0, 19.8, 18.7** |
| Median; 2 rounds in 0.3.0 and 3 since | 11.9, 10.3, 11.6 | 16.0, 14.5, 14.1 | 15.0, 14.5, 13.9 |
| Seed 7342: mode | 9.7, 9.8, 11.9 | | **8.0, 8.5, 10.3** |
| Top-100 | 21.2, 22.9, 27.2 | | **19.1, 19.6, 23.5** |
| Median; 3 rounds | 11.4, 13.1, 14.4 | | 14.2, 15.4, 18.7 |

The lists alone lowered the CPU time of a mode from 31 to 22 ms, and of a top-100 from 90 to 65 ms, in one run each.
The production mix on 2 x 16 million `cdn` records showed no consistent difference when the same files were read with and without them: p50 11.0, 8.9 and 8.0 ms against 10.1, 9.2 and 8.2, and p99 51, 49 and 89 against 58, 45 and 103.

## The median is still slower

It takes 2 or 3 rounds in either release, by whether its first bracket has fewer than 1,024 integers. Of 12 percentiles with seed 61, 4 took two rounds in 0.3.0 and 6 do now.
With equal rounds, percentiles take 7 to 30% longer. That is about 7 ms of CPU time on 100 workers, in small parts: the largest are finding 32 sampled ranks in the segment's counts (2.9 ms) and opening the task's segments and day files (2.6 ms).

| Tried | Outcome |
|---|---|
| Keep the page of counts while filling the buckets (`RankCursor`) | 41 to 38 ms of CPU time. Kept. |
| Up to 2,048 buckets, which saves the third round | 13.8, 18.4 and 16.6 ms against 14.2, 15.4 and 18.7, for twice the bytes. Not kept. |

## Interactions

| With | Result |
|---|---|
| A retraction, an old snapshot, the cutoff, a late record | The lists describe the whole segment. A few rejected rows are subtracted, as from the frequent values, and more rule the directory out. Tested with late rows and an old snapshot. |
| A merge | It writes new lists; tested. Transient segments have none. |
| A changed column, a repair, a restore, a crash, a full disk, a retry | They are optional sections of an immutable file, with its checksums. Segments of earlier releases lack them, and are read as before. |
| The memory budget | They are pages of the cache: up to 20 and 38 KB. |

## What stands in the way

Segments that an earlier release has written get no lists until they are merged. Rankings by a sum have none.
