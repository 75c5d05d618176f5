# What 1,000 Go processes cost on 32 cores

## Problem

The near-uniform mode moves 1.4 x 10^9 bucket entries. It took 7.4 s and 130 ms of CPU per worker, against a goal of 3 s, which allows 96 ms. A system-wide profile showed that a third of that was not query work.

| Share of the profile | Cause | Change | Share afterwards |
|---|---|---|---|
| 12% background marking, plus 6% assists | Segments are mapped, so the live heap is about 2 MB and the collector ran every 2 MB, scanning every connection's goroutine stack each time. | Untouched ballast (10 MB then, 8 MB now), and pooled encoders | no longer among the top entries |
| 15.5% | The runtime's monitor thread wakes every 20 µs after a system call. | The launcher gives single-threaded workers 500 µs of timer slack | 5.9% of the smaller total |
| 16% writing and 8% reading Rice codes | Separate low-bit and unary arrays, written in two passes, one of them a byte at a time | One interleaved pass | 11% and 13% of the smaller total |

Together: 2.8 s and 69 ms per worker. The three changes were timed together, on a machine whose other load fell in between, so the profile shares are the only evidence for each by itself.

## Merging sorted lists

A relay's work (decode 32 lists of 30,000 buckets, merge, encode), in ns per input bucket, on the loaded machine:

| Version | ns |
|---|---|
| Branch-free pairwise merges, five passes | 29 |
| A bitmap of the prefixes, whose ranks index the output | 20 |
| With one-pass Rice coding | 16 |

Pairwise merging remains for sparse lists, where the bitmap would be mostly empty.

## Wrong guess

Keeping low bits and unary bits apart was meant to remove the decoder's serial dependency. With every core busy, instruction count mattered more than latency: decoding did not get slower in absolute terms when they were interleaved, and encoding got faster.

## Memory

The ballast had a price: during the near-uniform mode the largest worker grew by 34 to 40 MB, against a limit of 32 MB, because the heap could grow by 8 MB plus all of what was live.

| Ballast, GOGC | Growth | p50 of 3 queries, two runs |
|---|---|---|
| 8 MB, 100 | 34.1, 35.1 MB | 2.63, 2.35 s |
| 20 MB, 30 (kept) | 25.3, 23.3 MB | 2.84, 2.70 s |

The runs were not alternated, so the time difference is uncertain. The same commit compressed the first request to a driver, which carries the whole view and directory: 59 KB became 14 KB on the coordinator's link at 2,000 extents.

## Further attempts on the sweep

At 2.7 to 2.9 s, the profile is flat: merging 8%, Rice decoding 8% and encoding 7%, collection 9%, the monitor thread 6%, system calls 12%.

| Design | Result |
|---|---|
| Decode three numbers per load | 4.4 to 3.2 ns per number in `BenchmarkRice`, which is 2% of the query. Rejected for its complexity. |
| Encode three numbers per store | 2.5 to 4.2 ns before, 2.1 to 3.3 after: within the noise. Rejected. |
| `GOAMD64=v3` | 2.64 and 2.97 s, against 2.69 and 2.94. Rejected. |
| Decode a selection straight into ranges | That decoding was 3.6% of the profile, much of it growing a slice. Kept, but not timed by itself; the whole query did not get faster. |

[sweep-kernels.md](sweep-kernels.md) has the design that did gain.

## A load that was not slower

An unthrottled CSV load of 10^8 records ran at 14.3 and 15.9 million records/s, against the baseline's 18.0 and 19.5. That load lasts about 6 s. The baseline starts to build segments after 5 s, and the jittered delay
starts after 2.5 to 5 s, so only the later commit did that work inside the timed part: 13% of its profile. With 4 x 10^8 records, alternated, the baseline ran at 15.2 and 14.4 million, and the later commit at 15.2 and 15.9.

## The analyst mix against release 0.1.0

On 1,000 workers the mix during ingest had a p50 of 93 ms and a p99 of 296 ms, against 59 and 181 ms for release 0.1.0. The comparison below is of 16 workers x 10^6 `analyst` records on four cores of a
shared machine, with `--worker-argument=--memory=256MiB --ingest-rate 20 --queries analyst --count 400`. Without that budget the launcher gives so few workers gigabytes each, and so other segments and another ballast.
The clusters ran at the same time on the same cores, because consecutive runs differed by 10%. The answers of these runs were not checked.

Samples of `perf record -F 1000` over all workers, so about ms of CPU, in one run. The indented rows overlap the others.

| Work | 0.1.0 | Before the changes below |
|---|---|---|
| All | 7,506 | 10,228 |
| Tasks of modes and top-k queries | 1,345 | 2,987 |
| Tasks of percentiles | 1,426 | 1,932 |
| Tasks of sums and counts | 495 | 405 |
| Appends, with their fsync | 96 | 78 |
| Builds and merges of small segments | 108 | 128 |
| Garbage collection | 176 | 344 |
| The monitor thread, which each `pread` of a cold page may wake | 94 | 287 |
| &emsp;Allocation | 789 | 1,217 |
| &emsp;Page faults | 134 | 276 |
| &emsp;First reads and decoding of pages | not measured: files were mapped | 401 |

The wrong guess was ingest: it costs about 1 ms per worker and second in both versions. Rankings are 60% of the difference, and no function dominates them. In a profile with the larger budget they took 4,175 samples
against 1,679: count tables 1,000 (0.1.0: 600, with a table per frequency tier), the verification 870 (420), other sums of listed keys 350, reading directories 260, and merging the parts' lists 220.
The first round also stops at a higher residual, so the modes that were inspected verified 1 to 73 candidates, against 2 to 6.

CPU time of all workers in ms, in three runs of all four builds at once. Each row includes those above it.

| Change | Runs | Evidence from profiles |
|---|---|---|
| None | 10,612; 9,212; 10,093 | |
| Weight histograms allocate the buckets in use, not 15 KB each | 10,508; 9,109; 10,070 | |
| A task's only summary is read without a goroutine | 10,446; 9,115; 9,837 | Stack growth, all three changes: 118 to 95 samples |
| A search's scope is decoded once for its summaries | 10,380; 9,081; 10,061 | `prepareSummaries`: 220 to 128 samples |

Together they save 0.3 to 2.2%, so the regression remains. They were not run on 1,000 workers.

These were tried with the larger budget, one run each, and rejected:

| Design | Result |
|---|---|
| No count table, only vector filters | 14,014 ms against 13,203 |
| A count table from 50 keys on, not 200 | 13,910 against 13,203 |
| Shorter lists from directories (margins of 5 and 24, not 8 and 64) | 13,277 against 13,203 |
| No summaries | 14,725 against 13,765; but 8,883 against 10,132 in consecutive runs |
| A branching loop that lists few keys of a directory | 119 samples against 125 |

At 256 MiB, longer lists from directories (a margin of 256, not 64), a count table only from 1,000 keys on, and `GOGC=60` each took 0 to 4% more CPU than the default, in two or three simultaneous runs.
