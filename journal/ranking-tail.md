# The tail of a day's rankings

## Problem

On 1,000 workers the production mix had a [p99 of 500 ms](production-size.md). On 24 real machines, every healthy query over 300 ms was a ranking whose *median* worker computed for 100 to 240 ms.
So the tail is first the CPU time of a worker. Its goal is a p99 of 40 ms, warm, on 10^8 records.

## Method

One worker with one core and `--memory 3400MiB` holds one `cdn` day of 10^8 records in 25 segments. A script sent it 1,000 queries of the mix, with the windows of 1,000 workers, and took the lower CPU time of two warm runs.
It compared each answer with that of commit `ada82df`. The figures include the driver's work, about a tenth of a top-1,000.

A single task finds all its candidates. Among 20 regions many are absent, so some profiles used a build that adds 70% random hashes to each verification.

Other jobs kept the load average of the 32 cores between 30 and 420. Equal runs differ by up to 30%, and the machine has no instruction counters. Changes of under 10% were therefore judged by their share of a profile.

## Where the time went

Times of single segments, from a build that prints them. The roofline is the bytes that the step must touch, at the 9.4 GB/s of one core, or 10 ns for each cache miss that can overlap others.

| Step, per segment | Segments in a window | Before, ms | Now | Roofline | How it is counted |
|---|--:|--:|--:|--:|---|
| Top-1,000: the list of a whole segment | up to 23 | 0.6 to 1.3 | 0.4 to 0.6 | 0.03 | 98 KB of directory, 40,000 late rows |
| The list of a segment with only late rows in the window | up to 23 | 0.4 to 1.3 | 0.1 to 0.4 | 0.02 | the same rows |
| The same by bytes | up to 23 | 2.2 to 4.5 | 0.5 to 0.6 | 0.03 | the same, with their sizes |
| The list of a segment that the window cuts | 2 | 5 to 15 | 5 to 12 | 1.2 | 11 MB of times |
| A size filter, by count | up to 23 | 2 to 12 | 0.5 to 1.2 | 0.09 | 22,000 keys of 40 bytes. It was 1.2 for the column. |
| Looking up 1,100 candidates | 25 | 0.3 to 0.9 | 0.2 to 0.7 | 0.03 | three misses each |
| Comparing their texts | 25 | 0.6 | 0.2 | 0.02 | 88 KB |
| Merging six verified lists, at each of four levels of the tree | | 5.2 to 5.6 | 2.4 | 0.1 | 570 KB of texts |

Waiting is not part of this table: the worker is warm, and runs one query.

## Changes

| Change | Gain by itself | Cost |
|---|---|---|
| **Histograms.** A segment stores each hot key's rows per value of the measure. A range of sizes then has exact directories, as a status has. | Rankings with a size filter and k <= 100: a mean of 35 to 16 ms, of which the changes below have a part | 0.1 bytes per record; 3 MB of cache per segment |
| **Major parts first.** Their thresholds give the late and the cut segments a residual before these list anything. | The second and third rows above | A cut segment may raise the residual by an eighth |
| **Decoded hot texts** in the page cache, and equal keys added through a hash table instead of three sorts | The row for texts | Up to 4 MiB of cache per segment |
| Counters by a key's index in the list instead of by its code, and a cached directory in code order | The first row. With the two changes above, the mean top-1,000 went from 49 to 33 ms. | |
| **Lookups from the rows' side** where few rows match; 4 fingerprint bits instead of 2 | Lookups with absent candidates: 32% to 24% of the profile | 0.14 bytes per record |
| Long lists are merged in 64 partitions; numbers are read in batches | The 59 slowest rankings: 55 to 50 ms | |
| A prefix of the key is ranked from the dictionary's counts | First round of two top-1,000 queries: 39 to 17 and 27 to 18 ms | |
| Large tasks compress verified keys with LZ4 instead of Deflate | The last row | 51 KB per list instead of 35 |
| **Flat keys:** the scan of stored counts applies the term index, and the estimate of keys counts its matches | See below | |
| A sweep lists a segment's few repeated keys once, instead of reading each count in each pass | See below | 8 bytes per repeated key |

## Results

CPU time in ms, for three seeds of the mix, old and new alternated. The first seed is the one that the work was tuned on. The old binary read the new segments, so it had the longer fingerprints.

| Seed | Before: mean | p95 | p99 | Slowest | Now: mean | p95 | p99 | Slowest | Load average after each |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 1 | 14.2 | 40 | 77 | 126 | 11.7 | 29 | **45** | 68 | 35, 43 |
| 4 | 13.6 | 41 | 92 | 179 | 12.8 | 33 | **57** | 179 | 41, 201 |
| 5 | 14.8 | 39 | 87 | 228 | 12.5 | 31 | **58** | 162 | 177, 422 |

**The goal of 40 ms is missed.** Of these 3,000 queries, 61 exceed it, against 147 before, and 30 may.

| Class | Queries | Mean before | Now | Over 40 ms before | Now |
|---|--:|--:|--:|--:|--:|
| Size filter, k <= 100 | 154 | 35 | 16 | 52 | 2 |
| Size filter, top-1,000 | 11 | 123 | 70 | 10 | 9 |
| Top-1,000 with a status or no filter | 70 | 51 | 34 | 48 | 14 |
| Top-1,000 with a customer or a pattern | 59 | 34 | 28 | 18 | 17 |
| Other rankings by bytes | 252 | 16 | 15 | 17 | 13 |

On 32 workers with 10^6 `analyst` records, the median CPU time of a top-1,000 went from 953, 985 and 1,045 ms to 776, 881 and 847, with equal median bytes.
On 3 workers with 9 x 10^6 `cdn` records each, during ingest, `shardstat bench` found all 306 answers of the mix and of its top-1,000 class correct.

### What stands in the way

- **A key's k-th count is near one row per segment** for one customer, a rare status or a rare pattern. All keys of 24 segments are then hashed and merged: 330,000 for a customer with 0.5% of the rows, at about 200 ns each over both rounds.
  No function has 10% of that profile. Only keys that are numbered across segments avoid it, as in a day file.
- **The two cut segments** take 10 to 20 ms. The runs of shared paths lie in most blocks, so nearly the whole time column is tested.
- **A top-1,000 with a large minimum size** needs keys that have no histogram, and falls back to the rows.

On [1,000 workers](where-the-time-goes.md), a top-1,000 now takes a mean of 30 ms of CPU per worker, but 398 ms in all, half of it in the wait for the last tenth of the workers.
Its slowest runs verify on a cold copy, which reads 96 MB. This work did not address that.

### As a day file

The same day, sealed, is slower in the tail. Its 580 rankings have a p99 of 99 ms. Windows of under about 8 hours take 2 to 4 times as long on the day file as on the slim segments alone, and longer ones a half to an eighth.

## Flat keys

A pattern that the term index had decided still visited the stored count of every key, through a closure, in each round. And the estimate of its keys ignored the pattern, so a task tried a merge by key that could not succeed.
Top-100 on one worker, in ms, for three alternated runs:

| Window | `%/archive/%` before | Now | `%?s=%` before | Now |
|---|---|---|---|---|
| 2.5 hours | 119, 125, 128 | 53, 52, 52 | 140, 125, 152 | 117, 83, 115 |
| 10.7 hours | 520, 476, 432 | 150, 99, 134 | 604, 910, 837 | 397, 324, 359 |
| 22.5 hours | 2,055, 1,985, 2,085 | 280, 261, 277 | 1,743, 1,675, 1,816 | 604, 562, 600 |

The peers were not run again. The short windows of the mix did not change, at a mean of 18 to 19 ms.

## The near-uniform mode

Two workers with 10^8 records each over 10^9 keys took 14.0, 14.0 and 14.5 s of CPU for a mode, against 16.0, 16.3 and 18.5 s, alternated. That is 70 ns per record, and does not approach the goal of 10 s at full size.

**Overlapping the slices was not built.** At full size a typical worker computed for 39% of the time, and the machines differed 3.3-fold, so the slowest probably computes nearly all the time already.
An overlap would hide only the ends of 16 rounds, and needs two windows in memory. That is an inference: the slowest machine was not profiled.

The CPU time would fall with slices by key instead of by hash. A dictionary is sorted, so a slice would read only its own part, once, and need no window. From the profile I estimate 6.6 s per worker instead of 11, since sorting, merging and the pilot remain.
It needs splitters from a sample, and a fallback for tasks whose keys all lie in one slice. Both were [built later](flat-rounds.md#near-uniform-numbers-in-key-order), without splitters.

## Interactions

Histograms, fingerprints and decoded pages are functions of one immutable segment.

| Meets | What happens |
|---|---|
| A retry, a late request, a hedge | A round remains a pure function of its records. |
| A pin, an old snapshot, a retraction, the expiry cutoff, a late record | These are conditions on rows. A directory is exact only after the rejected rows are subtracted, and otherwise a bound. `TestSizeFilterTotalsEqualNaiveGrouping` has a missing batch and cut windows. |
| `ADD COLUMN`, a drop, a reused name | The section is tagged with the IDs of both columns. A computed column has none. |
| A repair, a backup, a crash, a full disk | The section is part of the segment's file. Earlier segments lack it, and are scanned. |
| The memory budget | Decoded forms are entries of the page cache. The lists of a lookup are reserved. |
| Negative sizes, sums beyond 63 bits, NULL sizes | The first two leave the section out. With NULL, sums are only bounds. The same test has each. |
| Hot texts over 4 MiB | They are read one by one: `TestScanKeysReadsHotKeysThatAreTooLongToCache`. |

## Tried and removed

| Design | Result |
|---|---|
| Huge pages for the whole heap | 4 to 7% on the 41 slowest queries |
| Decoding the histograms in each query | 1 to 2 ms per segment, and again in the verification |
| Storing a sweep's entries in batches, with one call for their prefetches | No gain |

## Wrong guesses

- That whole segments dominate. In a window of 6 hours, the 17 later segments cost more for their 90,000 late rows than five whole ones for 20 million.
- That the tree dominates the verification of a top-1,000. On real machines a merge took 2 to 7 ms, and a leaf 20 to 120. The narrow tree stays: one run at full size favoured the wide tree, and another did not.
- That one task shows the cost of a verification. An absent candidate cost several times as much as a frequent one.
