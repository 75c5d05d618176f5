# The rounds of flat rankings, and sweeps in key order

## Problem

Three figures were missed, all on [flat keys](flat-keys.md):

1. Flat rankings are 3% of the production mix, so they alone can decide its p99. On 1,000 workers their median was [244 ms](production-size.md): rounds of 67, 127 and 25 ms.
2. The near-uniform mode of 10^11 records took 28.8 s against a goal of 10 s.
3. On one worker, a flat ranking of a day file took [84 ms against DuckDB's 17](peer-comparison.md).

All times here are from a shared 32-core machine at 2.1 GHz, with a load average of 30 to 60. **Nothing here ran on separate machines.**

## A small flat selection

The mix selects 7,000 to 100,000 keys of each worker. By the planner's rules, 1,000 workers then take the first round, one exchange of 21 x 6 to 32 x 14 verifiers, and a verification with the ties beside it.
A program sent those requests, with 32 columns, to the 25 segments of one day of 10^8 `cdn` records. Medians in ms; the first two columns of times have three alternated runs.

| Selection | First round before | Now | Leaf of the exchange | Verification and ties | Cold: first round | Cold: exchange |
|---|---|---|--:|--:|--:|--:|
| `%?s=%`, 5 minutes | 6.9, 7.4, 7.0 | 5.4, 5.3, 5.2 | 2.3 | 0.4 | 36; 19 MB | 11; 13 MB |
| 12 minutes | 7.2, 9.0, 9.2 | 6.5, 6.8, 6.8 | 4.3 | 1.0 | 34; 18 MB | 15; 14 MB |
| 28 minutes | 12.0, 16.3, 16.0 | 11.3, 12.4, 10.6 | 8.7 | 1.8 | 37; 19 MB | 21; 20 MB |
| `%/archive/%`, 5 minutes | 7.7, 7.8, 8.0 | 5.7, 6.3, 5.6 | 0.7 | 0.1 | 32; 25 MB | 1; none |
| 19 minutes | 8.3, 8.6, 8.6 | 6.2, 6.3, 6.6 | 2.8 | 0.1 | 31; 17 MB | 13; 14 MB |
| 72 minutes | 15.1, 18.6, 19.3 | 12.3, 12.8, 12.1 | 7.5 | 0.6 | 55; 27 MB | 27; 28 MB |

The roofline is about 1.5 ms per cut segment for its times and keys, and 10 ns for each stored hash, so 2 to 4 ms in all. A worker thus computes for a tenth of the query's time or less, and the rounds are the rest.

### The exchange starts beside the first round

For such a selection, the first round returns no key. It only tells the driver that a direct sweep is next, and it waits for the slowest of 1,000 machines to say so.

| Option | Why, or why not |
|---|---|
| Choose the sweep from the filter | `%/img/%` looks the same, and is skewed. |
| Probe one task instead of the first round | The other workers idle during the probe, and nothing corrects a task that is not typical. |
| **Probe the driver's own task beside the first round, and start the exchange at once** | The planner is unchanged, and takes the result if it arrives at the same round. The probe sends no message, and shares its scan with the first round. |
| Verify within the exchange | 10^8 keys have 4,500 equal hashes, whose texts are on all workers. A verifier would call them itself, which is the same round. |
| Wider hashes, to need no verification | Segments store 40 bits. Each further one would need the text. |

A task with over 4 times the predicted records declines, and the planner then runs its own exchange. The probe needs 16 tasks, a count, and a pattern on the key.
On 16 workers of 4.5 x 10^6 records, the two rounds overlapped, and none of 400 queries of the mix started a sweep that it did not use. All 403 answers were right.

Those workers shared 4 cores, so they show only the CPU time: a p50 of 52, 67 and 39 ms before, and 51, 58 and 49 now; the slowest took 218, 247 and 297 against 201, 202 and 252.
On separate machines the gain is at most the first round less the probe, or about 55 of 244 ms. **That is an estimate.**

The cost is that this exchange cannot avoid a worker that the first round finds late. In return it no longer merges a hedged task with its partner's, which restarted both scans.

### Less work in a task

| Change | Effect, from a profile of all selections |
|---|---|
| Queries share the cached bitmap of a term | Each had copied 290 KB per segment, which was 9% of the profile. |
| The patterns exclude blocks before the time column is tested | 72 minutes of `%/archive/%`: 14.1 to 10.4 ms. No gain for `%?s=%`. |
| A few late rows walk the runs of a term | Building its set was 10% of the profile; the walk is 7%. |
| Codes that already ascend are not sorted | 6% |
| The pages of the key column are prefetched | Not measured: the files were in memory. |
| Testing the set with vector gathers (removed) | 6.6 ms instead of 5.1 for 5 minutes, and equal for 28 |

### Merging distinct hashes

`BenchmarkMergeSparseLists`, in ns per bucket, decoding included:

| Design | 32 lists of distinct keys | Each key in 3 lists | In nearly all |
|---|--:|--:|--:|
| Ordered hash table, half full | 25.4 | 13.1 | 7.3 |
| **A quarter full** | 19.7 | 13.1 | 7.6 |
| A bitmap of 32 digits per bucket, whose ranks index the sum (removed) | 20.0 | 15.7 | 9.8 |

I expected 7 ns of the bitmap, because it has no unpredictable branch. On a core that shares its cycles, its two passes cost what the branches had.

## Near-uniform numbers in key order

A dictionary is sorted by key, but slices were ranges of hashes. So a task hashed all keys, wrote them to a scratch file, and sorted each window.

The bounds hold for *any* function of the key. If the keys are spread evenly between the smallest and the largest, a linear map is as good as a hash, and keeps their order.
Hashed and sequential IDs both are. A slice then merges its own part of each dictionary, and the task keeps nothing between requests. The pilot, the plan and the bytes stay the same.

I had planned splitters from a sample. They would serve any distribution, but the buckets within a range need a linear map anyway. So two short rounds find the ends, and a third asks each task whether its keys are even.

| Condition | Otherwise | Test |
|---|---|---|
| No task has over twice its share of keys, plus 256, in one of 64 ranges, or in the range of a request | It declines, and the sweep starts again with hashes. | `TestUnevenKeysAreDeclined`, `TestNearUniformNumbersAreSweptInKeyOrder` |
| The counts of a filter fit in memory | The same | `TestSortedKeysNeedMemoryForTheCountsOfAFilter` |
| The pilot's bound, which is no longer from a random sample, is neither too high nor far too low | The proof fails, or the survivors exceed a limit. The same follows. | `TestScaledSweepMatchesNaiveTwin` |
| Neighboring keys rarely share a hash, in a sample | The sweep uses hashes. Collisions outside the sample cost a verification. | `TestClusteredKeysAreNotSweptInKeyOrder` |

Two slices run at once where each is verified by itself, as with 10^9 keys. The second starts when the first has its buckets, so one is verified while the tasks read for the other.
The second has an exchange lock of its own: sharing one would have kept other queries' exchanges waiting for the whole sweep. That overlap is tested, but **its gain is not measured**.

One task with 10^8 records over 10^9 keys, with the requests of 1,000 workers: 8 slices, 32 columns, 38 bits, and 2.5 million survivors. The hashes had a pass per window, and no scratch file.

| ns per record | Hashes | Key order | Roofline |
|---|--:|--:|---|
| Buckets | 50 | 20 to 25; the first version 35 | 0.6 to read 5.5 bytes; about 8 with vector merges |
| Verification | 6 | 8 to 9 | 2 to decode |

The first version converted the sums to entries and back to take each bucket's maximum, which is needless where keys rarely share a bucket.

Two workers of that size, one thread and 3,400 MiB each, three alternated runs, all answers checked. They choose 24 bits and a refinement.

| Query | Before, s | Now | Growth of memory before, MB | Now |
|---|---|---|---|---|
| Mode | 10.4, 6.4, 6.6 | 3.9, 4.9, 4.5 | 798, 385, 397 | 54, 54, 82 |
| Top-10 of half the day | 3.2, 4.2, 3.5 | 2.3, 2.2, 2.5 | 149, 122, 112 | 27, 45, 66 |

The first version read a request on one core, and would have lost to the windows on a worker with many. A task now divides the request's range among its cores.
With two threads and 5 x 10^7 records on each of two workers, the mode took 1.9, 1.9 and 2.0 s with hashes, 1.7, 1.8 and 1.9 s on one core, and 1.2, 1.4 and 1.3 s now. More threads were not measured.

### Clustered keys

I had assumed that keys which are even over 64 ranges are even within a hash too. `tenant << 48 | object` is not: [it cost up to 11 times as much](bugs/clustered-keys-in-key-order.md).

| Option | Why, or why not |
|---|---|
| More ranges in the probe | A cluster can be narrower than any of them. |
| Count collisions in the pilot | It sees only the first keys, and a task cannot see that its key collides with another task's. |
| **The rounds for the ends return 64 keys each** | Those are neighbors among all tasks, and need no further round. The two rounds now run at once. |
| **The probe merges about 256 dictionary entries at the start of each of its 64 ranges** | It finds clusters between the ends, in about 1 ms. |

A sample may have twice the collisions of a hash function, plus 10. Clusters that both samples miss still cost a verification of their keys, and at worst a second sweep.

Two workers with 4.5 x 10^6 records each over 2^21 keys. The times are the median of three warm queries, in one run of each build:

| Mode of | Hashes only | Key order without the samples | Now |
|---|---|---|---|
| Sequential IDs | 428 KB, 127 ms | 403 KB, 70 ms | 404 KB, 75 ms |
| Hashed IDs | 427 KB, 130 ms | 622 KB, 101 ms | 624 KB, 92 ms |
| `tenant << 48 \| object` | 426 KB, 135 ms | 4,616 KB, 947 ms | 427 KB, 132 ms |
| IDs in pairs | 426 KB, 136 ms | 541 KB, 90 ms | 428 KB, 137 ms |
| Sequential IDs, updated after 8% new records | 136 KB, 141 ms | 118 KB, 252 ms | 124 KB, 57 ms |

The last row is a single query. These pairs had gained by luck; the tester's took twice as long. For the hashed IDs the pilot chose one more bit, as it does for other data with hashes.

With day files, even keys gain as well: 96 to 123 ms against 116 to 165. Uneven ones spend three rounds before the hashes. The probe took 19 to 33 ms of those with a filter, because it counted the matching rows. It now reads only dictionaries, and the rounds take 1 to 4 ms.

### What stands in the way

At full size a typical worker computed for 11 s, of which 7.5 were the task's and 2.2 were merges. Scaled by the figures above, that becomes about 6.7 s, and the query about 17 s less what the overlap hides.
**The goal of 10 s is probably still missed.** The slowest machine is 2.5 times slower, so it needs 4 s on the typical one.

- Merging 25 dictionaries is half of the task's time, and a relay merges as many keys again. A bitonic merge of 32-bit lanes might take 4 ns instead of 11, but would leave over 5 s. It was not built.
- Sending the dictionaries unmerged would halve the task's time, for 36% more bytes from each.
- Texts, sums and uneven numbers still use the windows.

## One worker with a day file

The cut hours of a day file are scans of one segment each. Just under 2^22 rows, such a scan took itself for a small task: it searched for leaders, and scanned its rows again in each round. It now knows the size of its task.

One sealed day of 10^8 `month` records, one thread, the flat windows of the month mix, over HTTP. Geometric means in ms, three alternated runs, with equal answers:

| | Before | Now |
|---|---|---|
| The first 40 queries after a start | 45, 50, 39 | 35, 34, 34 |
| The next 100 | 27.5, 32.3, 25.7 | 21.0, 22.1, 19.1 |

This dataset has no later days with late rows, and the earlier 84 ms were from six queries. DuckDB did not run again; its 17 ms are from another machine. **Twice its speed is missed.**

Ignoring the day file took 18 to 19 ms here, but would read the late rows of every later segment. Of the 20 ms, about 6 list the matches, 4 merge hashes, 4 verify, 3 scan the outlying rows, and 3 are HTTP and the receipt.
The goal of 8.7 ms leaves 6 for the worker, which is what listing takes: rows are in key order, so any window tests all 4 million times of its hour. DuckDB's table is sorted by time, and has the pattern as a column.

## Interactions

The probe and the scale keep no state beyond a query, except for the bounds of a sweep.

| Meets | What happens |
|---|---|
| A retry, a hedge, a duplicate | Each request is a pure function of its records. A copy that has not seen the first round lists its matches itself. |
| A failed or needless early exchange | The planner runs its own, or cancels it: `TestDirectSweepRunsBesideTheFirstRound`, `TestSearchWithAnyProbeMatchesNaiveTwin`. |
| A retraction, the cutoff, an old snapshot, a late record | These are conditions on rows: `TestSortedKeysEqualNaiveGrouping`, `TestMatchesOfShortWindowsEqualNaiveGrouping`. |
| A later snapshot that reuses the bounds | They keep their scale. A new key outside it has the hash of the nearer end, and a task that declines causes a new search: `TestScaledSweepMatchesNaiveTwin`. A new sweep finds a new scale: `TestUpdateDoesNotVerifyAllKeysBeyondTheScale`. |
| A changed column, a repair, a restore | A term's bitmap is the decoded page of one immutable segment. Nothing else is cached. |
| A crash, a full disk | Nothing is written. A sweep in key order needs no scratch file. |
| The memory budget | The counts of a filter and the buffers of a merge are reserved. A round in key order that is refused falls back to hashes. |
