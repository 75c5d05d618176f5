# Flat and all-tied keys

## Problem

Where no key stands out, no directory helps: every selected key has to be counted. Large segments store no order by hash, and a worker's keys may not fit its memory.
Times are from a shared 32-core machine with a load average of 20 to 140.

## All keys tie

`wide`, 5 x 10^7 records on one worker, 4 threads, 8 GiB.

| Design | `mode(request_id)` | Top-10 of signed URLs | Rounds |
|---|--:|--:|--:|
| Pilot and sweep over keys in hash partitions, as for many tasks | 5.5 s | 2.0 s | 16, 17 |
| One direct round, which adds up ranges of the sorted dictionaries; then the first codes | 0.51 s | 1.14 s | 3 |
| The same, with one decoding for the pattern and the hash | 0.48 s | 0.91 s | 3 |

The second design is the cheapest proof: a range of 32,768 keys fits the cache, and two bitmaps drop the keys that occur once. A few of 10^8 hashes collide even within
such ranges. The pass compares those keys itself, because a verification would hash a column without a hash index once more.

At 10^8 records, `mode(request_id)` takes 0.84 s, and the signed URLs 1.6 s, which misses the goal of 1 s. Decoding the dictionary is 40% of their profile, at about 35 ns per text, and the pattern 15%.
The first round, which tests the repeated keys, takes 0.5 s. It is skipped only if a sample shows a small flat selection: otherwise a few heavy keys that the sample missed would cost a sweep of the cluster.
For `%/archive/%` in a window of the production mix, skipping it took the query from about 190 ms to 110 ms.

## A small flat selection of large tasks

A planned sweep takes 8 or more rounds, and a round between machines costs more than the bytes that it saves. The direct sweep takes 3 or 4 in all.
On 4 workers with 2.5 x 10^7 uniform keys each, windows of 2 and 7 minutes took 54 to 264 ms, against 301 to 867 ms for the shuffle, with equal answers.

Verifiers keep far more than k buckets. With a limit near k, the keys that tie with the k-th would be dropped, and paging through the dictionaries would not find them among a million.

## Sweeps

One pass hashes the selected keys into partitions of 12-byte entries, which later slices sort one at a time.

| Design | Result |
|---|---|
| Two windows of half the memory each, so that a slice may straddle them | Twice the passes. |
| One window, with slices of any number | 48 workers of 10^6 keys with 256 MiB took 3.2 s and 288 ms of CPU each. The concurrent requests of one slice rebuilt two windows in turn. |
| One window of twice the fair share, and a power of two of slices that each fit one | 0.51 s and 100 ms of CPU each. Release 0.1.0 took 0.42 s and 42 ms, because it stored its keys in hash order. |
| Four times as many digits in each partition's counting sort | No gain. Building the window was 26% of the profile, sorting 15%, and filtering it for the refinement 14%. |
| A stored order by hash, for near-uniform numbers in segments of under 2^21 rows | 200 workers of 10^6 keys took 35 ms of CPU each, against 85 ms with a window. It costs 4.3 bytes per record on that data, which is then as large as in release 0.1.0. |

4 workers with 2.5 x 10^7 near-uniform keys each, 1 GiB and one thread took 4.2 s for a mode, and 9.2 s for a top-10 by bytes. Workers grew by at most 171 MB, cached pages included.

2 workers with 10^8 such keys each, 4 GiB and one thread took 8.4 s for a mode, and 11.7 s cold.

**Time is linear only while the keys fit a few windows.** A pass costs about 15 ns per number, and 10^8 keys need 4 windows with 4 GiB and 16 with 1 GiB. So the goal of 10 s is probably missed
with 1 GiB, for texts and for sums, none of which was measured at that size. Two things would help, and are not built: entries of 4 bytes for rounds that need no key, and the stored order by hash for large segments too.
