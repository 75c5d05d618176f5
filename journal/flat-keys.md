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

### More keys than the memory holds

A pass cost about 15 ns per number, and 10^8 keys need 4 windows with 3 GiB and 16 with 1 GiB. I had planned entries of 4 bytes, or the stored order by hash for large segments.
Neither was built: entries without a code cannot serve a verification, and the profile showed that the pass itself was slow for no good reason.

2 workers with 10^8 records over 10^9 keys each, one thread, 3 GiB, warm. Other jobs used the machine, and equal runs differed by up to 40%.

| Change | Mode | With `response_bytes > 5000` |
|---|--:|--:|
| One kernel hashes and filters numbers; a filter's counts are kept as a bitmap | 8.3 s | 18.5 s |
| Numbers whose differences have more than 25 bits are decoded with vector instructions. The scalar decoder had been half of the profile. | 6.2 s | 12.1 s |
| Blocks are prefetched before they are sorted; huge pages for the slabs (no gain, removed) | 5.9 s | 10.6 s |
| Stores into partitions are prefetched | 5.2 s | |
| Half as many partitions, and blocks of 128 entries (not kept) | 4.4 s, and 7.1 s without that prefetch | |
| The final code with 1 GiB, cold | 7.9 s | 22.4 s |

Storing a key in its partition and sorting the partition now take about 10 ns each, and a further pass about 3 ns. The last two steps are within the noise.
**The filtered query missed 10 s.** It took 8 windows with 3 GiB, probably because the query before it still held memory. It also read pages again: 0.5 GB per worker with 3 GiB, and 12 GB with 1 GiB.
Sums were not measured at this size.

### Spilling the windows

A pass per window is quadratic in the keys, and a small cache has evicted each page before the next pass needs it. Now one pass writes every entry to a scratch file, in 256 sections by hash,
and a window is read from its sections. The roofline is 12 bytes per key written and read once, or 2.4 GB per worker: about 2 s through the kernel's cache, beside the 2 s of storing and sorting.

The same sizes with a new seed, one thread per worker, on a shared machine whose kernel kept the files cached. Each series restarted the workers, and ran the filtered mode and then the plain one. Three series were alternated. **Every answer was checked.**

| Seconds | Memory | A pass per window | Scratch file | GB read by both workers |
|---|---|---|---|---|
| Mode with `response_bytes > 5000` | 1 GiB | 7.6, 7.5, 8.2 | 5.8, 6.5, 6.3 | 3.7; 4.2 |
| Mode | 1 GiB | 14.3, 14.2, 15.8 | 5.6, 5.9, 5.9 | 27; 4.5 |
| Filtered mode | 512 MiB | 29.0 | 9.2 | 43; 5.9 |
| The same for half of the day | 512 MiB | 5.5 | 4.7 | 5.8; 3.1 |
| Filtered top-10 by bytes | 3 GiB | 10.7 | 7.2 | 2.2; 3.9 |
| The same | 1 GiB | not run | 9.0 | 6.4 |
| Filtered mode, 4 windows | 3 GiB | 6.0, 6.0, 6.2 | 6.1, 6.5, 8.8 | 2.2; 3.9 |
| Mode, 4 windows | 3 GiB | 4.7, 5.0, 5.4 | 4.9, 7.5, 7.5 | 0; 2.2 |

With 512 MiB, twice the records cost 5.2 times as much before, and 2.0 times now. The last two rows set the rule: counts of numbers are spilled from 8 windows on, and texts and sums from 4. Texts were not timed.
A disk that is slower than about 500 MB/s would add to these times if the kernel has no memory for the file; that was not measured.

The file is a cache. If the disk has under 5% free, or too many sums exceed an entry, the task falls back to a pass per window.

### 10^9 keys have equal hashes

Among 10^9 keys, 455,000 pairs share a 40-bit hash. With 100 records per key, such a pair weighs about 200, and the mode about 165. The search kept 65,536 candidates, so its residual would have stayed
above the mode, and it would have ended in a shuffle of 10^11 records, after 128 slices. No run had that many keys; I found it by working through the plan.

Wider hashes would change the segment format. Keeping all survivors for one last verification would make each of the grid's 32 columns hash every dictionary again, because such a column has no hash index.
So each slice's survivors are counted by their keys while the tasks still hold that window, and slices are sized by the workers' memory.

I ran the planner with its real constants on 1,000 simulated tasks, whose keys had the density of 10^11 records but filled only 1/1,024 of the hash space. It chose 38 bits and 8 slices, and found the right mode.
Scaled up, a worker sends 210 MB, and spends 1.4 s as a relay and 0.2 s as a verifier.

## A pattern in a short window

The flat selections of the production mix are `%?s=%` and `%/archive/%` in windows of 5 to 72 minutes. They select up to 10^5 keys of a worker, all over a dictionary of 2 million, so the pattern
decoded nearly all of it. Trigram filters cannot help where every group has a match.

| Option | Why, or why not |
|---|---|
| Search the compressed symbols | Still reads every text page, and walking the entries is most of the decoding. Not built. |
| Trigram filters of 64 texts | 2 bytes per text, and they decide nothing for `?s=`. Not built. |
| A bitmap per punctuation byte | Serves `?s=` only. Not built. |
| **A term index** | Exact for both. It adds 0.16 bytes per record to `cdn`. |
| **Stored hashes in key order** | 2.8 bytes per record of `cdn`. `wide` has no room for them. |

One shard of 1,000 with 10^8 `cdn` records, one thread, warm; medians in ms, on a shared machine. Merges or summary builds ran beside the first two columns.

| Selection | Before | Term index | Also stored hashes, and one listing for all rounds |
|---|--:|--:|--:|
| `%?s=%`, 5 minutes, k = 1 | 163 | 32 | 20 |
| 12 minutes, k = 10 | 189 | 37 | 21 |
| 28 minutes, k = 100 | 193 | 58 | 27 |
| `%/archive/%`, 5 minutes, k = 1 | 123 | 23 | 18 |
| 19 minutes, k = 10 | 98 | 16 | 16 |
| 72 minutes, k = 100 | 255 | 67 | 28 |

The last column was planned as for several tasks. What remains is mostly the scan of the time column and of the late rows, and cache misses on the hashes.

With 1,000 simulated tasks of 7,000 to 100,000 keys, every search took the first round, one exchange, and a verification with the ties beside it. For 10^8 keys the exchange moves 605 MB, and
a leaf, a relay and a verifier compute for about 2.5, 3.7 and 6.3 ms. A probe of the driver's own task could replace the first round; one task may misjudge the size of the selection, so I did not try it. It [now runs beside that round](flat-rounds.md).

Wrong guesses:

- **"A segment of `cdn` has 30% distinct URLs."** It has 55%, and the first rule for stored hashes missed it.
- **"Verifiers share the final limit."** A column's head applied a verifier's share again, which left 3,360 candidates. 10^8 distinct keys have 4,500 equal hashes, so the direct sweep would have failed at its largest size.

## `wide` at 10^8 records

One worker, 4 threads, 8 GiB, on the shared machine; medians of 5 checked runs. The figures before are from [quiet machines](full-size-workers.md), on which `mode(request_id)` took twice as long as here.

| Query | Before, ms | Now | What changed |
|---|--:|--:|---|
| top10_url_signed | 3,136 | 905 | The term index. Only selected texts are hashed, and the first round's list names the repeated keys. |
| mode_request_id | 1,618 to 2,249 | 926 | Digests go straight to the range's table. Here that gained little: it took 0.84 s before, and 0.69 to 0.93 s now. |
| top10_request_id_one_hour | 171 | 64 | A bitmap instead of counters, and no search for leaders |
| p95_ttfb_like_api | 506 | 38 | The term index |
| p95_ttfb_like_api_5min | 33 to 40 | 7.1 | The term index |

The first two are bound by decoding, at about 7 ns per ID and 18 ns per URL, and by hashing. On the slower machines they probably still take over 1 s.

## The test bed's near-uniform mode

100 workers of 10^6 records on 4 cores, two alternated runs of 7 queries. The CPU time per worker was 59 and 64 ms for release 0.1.0, and 55 and 60 ms for the new format.
Pooled buffers and a selection without branches made that 47 and 55 ms. So the work per key does not explain why 1,000 workers took 3.7 s, which I did not measure again.

With 256 MiB, which each of 1,000 local workers gets, a worker keeps its records in two segments. Merging their hash orders is then a tenth of its time, and a merge without branches gained nothing.
144 such workers took 1.98 s against 1.84 s for release 0.1.0, in one checked run of 5 queries each. They grew by 33 MB, cached pages included, against 22 MB with mapped files.
