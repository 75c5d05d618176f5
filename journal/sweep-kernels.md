# Vector kernels for the sweep

## Problem

The near-uniform mode took 3.5 s and 100 s of CPU on 32 cores, against a goal of 3 s. I had called its profile flat. Summed by purpose, half of it coded and merged
bucket lists: 37 ns for each of 1.4 x 10^9 entries, in about ten scalar passes.

## Design

- Rice codes keep their low bits and unary bits apart, so eight numbers are coded per step. The size is the same.
- Lists are decoded into columns, and exceptions are found by a vector comparison.
- A merge adds into 64 KB of counters, of the narrowest type that the inputs' maxima allow, and lists those that reach a minimum. A verifier therefore never materializes a pruned bucket.

On a shared Zen 5 machine, where runs differ by up to 1.7x:

| Version | Encode, ns per number | Decode | A relay's work, ns per bucket, three alternated runs |
|---|--:|--:|---|
| Interleaved codes, ranked bitmap (before) | 3.5 to 5.7 | 4.5 to 5.4 | 14.2, 15.2, 20.7 |
| AVX-512 codec with 64-bit lanes (removed) | 1.0 | 0.5 | 6.8, 7.1, 6.3 |
| **AVX2 codec with 32-bit lanes** | 0.6 to 0.8 | 0.5 to 0.6 | 6.5, 8.7, 7.0 |
| The same, all other kernels on AVX2 too | | | 12.3, 7.3, 8.5 |
| Portable kernels | | | 21.4, 22.8, 29.5 |

The codec and the merge were not timed apart in a query. Before, they had 23% and 12% of its CPU time.
**The portable build lost**: the whole query took 3.7, 3.5 and 4.0 s against 3.4, 3.2 and 3.5 s. Before its counters were compared eight per word, its relay took 64 ns.

## Results

`shardstat bench --workload uniform --workers 1000 --seed 28002 --queries mode --count 11 --warmups 0`, alternated on a Zen 3 machine that ran nothing else, all checked:

| Commit | Run | p50, ms | Maximum | Memory | CPU time lost to other virtual machines |
|---|--:|--:|--:|--:|--:|
| 9ca447d | 1 | 3,431 | 5,572 | 29.1 MB | 1 s |
| | 2 | 3,637 | 4,838 | 31.8 MB | 12 s |
| | 3 | 4,085 | 5,442 | 31.6 MB | 121 s |
| cba5b69 | 1 | 2,461 | 3,466 | 25.1 MB | 1 s |
| | 2 | 2,995 | 4,634 | 24.1 MB | 58 s |
| | 3 | 3,392 | 7,293 | 32.3 MB | 204 s |

Both move 2.33 GB. The last run had two queries over 5 s, which were not examined. On Zen 5, 3986aee had a p50 of 2,033 ms in 40 queries with seed 28003; one took 3,499 ms and the others at most 2,179.
The mode of regional Zipf 0.4 went from 709, 739 and 726 ms to 511, 516 and 526.

## Wrong guesses

- **"AVX-512 is enough."** The first comparison on the separate machine showed no gain: 3,760 ms before and 3,809 after. It has only AVX2. The AVX2 codec then proved as fast as the other.
- **"Survivors should weigh three times their bytes, because they cross three links in turn."** With seed 1, that took 64 workers from 345 to 289 ms and left the plan for 1,000 unchanged.
  With seed 28001 it chose 32 bits instead of 29, and moved 2.43 GB. The pilot sees only tens of survivors, so the first result was luck. Reverted.
- **"A branch is cheaper than a mask when folding a task's maxima."** With a few keys per bucket it mispredicts: 647 ms against 516 for regional Zipf 0.4.
- **"A tree round costs what its reports weigh."** A refinement of 159 MB took 730 to 780 ms in the tree, and 380 to 420 ms as an exchange. The route now counts the selection too.
- **"A pooled encoder is empty."** A scan that panicked on a damaged file returned its encoder to the pool with an unfinished list, which the next report would have continued.

## What remains

About 68 s of CPU: two passes over each task's digests, each of which reads 8 GB in all, 19% system calls, 15% allocation and collection, and 7% the runtime's monitor thread.
The first query after a start also opens the grid's connections and grows every heap, and takes about 3.5 s.
On 64 workers the links bound the sweep, and DuckDB in one process still wins: 303 against 411 ms.
The planner gives a surviving key the mean key's number of tasks, which is probably too few there.
