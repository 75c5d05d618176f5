# Cut hours, and the path from the disk to a scan

## Problem

A window starts and ends at any second, so the cells of a day file leave two cut hours to the slim segments. Windows of up to a day took 214 to 235 ms at p90, against a goal of 150
([month-on-day-files.md](month-on-day-files.md)).

All times are from setup D with four days, on one pinned core of an Intel Xeon virtual machine. Other jobs kept its 32 threads at a load average of 25 to 200 and shared the disk,
so the same binary varied by up to 1.7x within an hour. Only neighboring runs are compared. "Short windows" are the 85 queries of up to a day in 150 of the month mix, with query seed 41 and without
the rankings of clients, on a restarted worker and evicted files.

## Where the time went

A cut hour touches one or two segments of 4.15 million rows in key order, so a window has two to four. Each has rows of the window in every page. A filter reads its times (11.4 MB), and a sum or a percentile its sizes (9.8 MB).

| Step, ms per MB | Before | Limit | How the limit was measured | Now |
|---|--:|--:|---|--:|
| The disk, wall time | 0.65 to 0.69 | 0.39 to 0.49 | Direct reads of 1 to 4 MiB into huge pages | the limit |
| The kernel's work for the read | 0.36 to 0.41 | 0.01 to 0.03 | The same | the limit |
| CRC-32C | 0.07, after the kernel's copy | 0.10 | A copy from memory | 0.22 |
| The copy into the page cache | 0.11 to 0.13 | 0 | | 0.11 |
| Faults of the growing heap | 0.58 to 0.67 | 0.20 to 0.24 | Faults of huge pages | the limit |

So four segments, or 85 MB, cannot take less than about 40 ms of the disk, and took about 100 ms of CPU time before any row was tested. The shares of the worker's CPU time:

| | With direct reads only, short windows | At the end, with the rankings of clients |
|---|--:|--:|
| Page faults | 18% | 7% |
| Decoding and packing Huffman-coded pages | 22% | 14% |
| System calls | 9% | 9% |
| The runtime's monitor thread, woken by blocking reads | 10% | 2% |
| Garbage collection | 4% | 6% |
| Checksums | 5% | 6% |
| Scans of cells | 14% | 18% |
| The coordinator's measurement of a late worker's speed | | 9% |
| Mean CPU time and latency, ms | 134 and 219, during the verification after the start | 83 and 107 |

A typical query of the whole mix now waits 26 ms for computation, 25 ms for files and 7 ms for the coordinator. The slowest 1% are rankings of clients: 740 ms of computation and 315 ms for files.

## Options for the rows

| Option | Bytes of a window's ends | Why not, or why |
|---|--:|---|
| Slim segments in time order, or in 5-minute partitions | About 15 MB, calculated | The key's codes grow from 0.45 to 2.7 bytes per record. A lookup of one URL would scan every segment. It sorts primary data again, for about 100 CPU s a day |
| The hour less the smaller part | 42 MB | Both parts are in every page, so it only saves the second segment of a cut hour. Rankings and percentiles subtract at most some 10^5 rows today |
| Segments that end at full hours | 42 MB | The merge policy knows no times, and other densities gain nothing |
| Times split into a coarse column, and fine parts in its order | 50 MB | Every other reader of the time would need 17 reads per page |
| **Key order, and a cheap miss** | 63 to 85 MB | No format changes, and every cold query gains. Its limit of 40 ms is within the goal |

None of the first four was built.

## Each change

| Change | Measured on | Before | After |
|---|---|--:|--:|
| Direct asynchronous reads | `BenchmarkColdBatch`, past the cache and through it, MB/s | 878, 739 | 1,907, 1,148 |
| | 64 scattered reads of 8 KiB, CPU µs each | 7.6 to 8.0 | 4.1 to 4.3 |
| Vector kernels that expand symbols and pack blocks; prefetched batch indexes | Their share of short windows, with the Huffman decoder | 22% | 16% |
| Huge pages for the heap | Short windows, mean CPU ms, two runs each: cold | 76, 76 | 63, 61 |
| | The same, warm | 29, 29 | 26, 26 |
| `intpack`'s kernel for sorted arrays, in place of two of `bitpack` | 4,096 numbers, µs, with and without AVX-512 | 1.7 to 2.0, 18 to 23 | 1.7, 3.7 |
| Read-ahead after three neighboring pages; direct reads in the scrubber | Not timed alone | | |

- **`io_submit`, not goroutines or `io_uring`.** A goroutine per read needs a thread, which a worker with one does not have. Container runtimes block `io_uring` by default.
- **Only the first read is direct.** A page that is read again has not stayed in the page cache, and the operating system may have room for it. A probe with `RWF_NOWAIT` finds what that has already.
- **The buffers need huge pages.** Direct reads into small pages were no faster than buffered ones on this disk: 0.6 to 0.8 ms per MB.
- **Huge pages for the heap** had been rejected as noise ([day-file-format.md](day-file-format.md)). The kernel refills released parts of huge pages, unseen by the runtime, so the advice ends once the runtime has mapped its limit.
- **The other kernels of `intpack` and `bitpack` stay apart.** Those of `bitpack` test packed values in 32-bit lanes, in a released format. Those of `intpack` test decoded 64-bit values.

## Result

The whole mix, three runs with checked answers, at a load average of 150 to 200, and with the other changes of that day to day files and rankings:

| ms | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Up to a day: p50, p90 | 72, 216 | 75, 234 | 63, 221 |
| All: p99 | 1,152 | 939 | 976 |

**The goal is missed on that machine.** At a load average of about 30, the short windows without clients had a p90 of 139 to 164 ms. An idle machine was not available.

What stands in the way: no symbol has more than 7% of the ten queries around the p90. A quarter of their time is checksums, copies and new memory, and a fifth is Huffman-coded pages. Both follow the size of
whole columns, so the next factor of two needs one of the first three options above. Four of the 92 windows are rankings of clients at 0.3 to 1 s, which leaves five others above the p90.
Four days also flatter the figure, because the page cache keeps many of their 96 segments.

## What slim segments keep

Each row hides sections from the reader. The times are CPU seconds of one cold run each, and all answers were equal.

| Hidden | Bytes per record | 47 rankings of URLs | 11 percentiles | 6 rankings of clients | 5 queries of 12 hours on other columns |
|---|--:|--:|--:|--:|--:|
| Nothing, two runs | | 3.9, 4.0 | 0.51, 0.42 | 1.3, 1.3 | 3.1, 3.1 |
| **Subsets, levels, ranked codes** | 1.08 | 3.9 | 0.48 | 1.1 | 3.1 |
| Also the heavy values | 1.19 | 4.2 | 0.40 | 1.3 | 3.2 |
| The hash indexes | 3.45 | 5.2 | 0.46 | 1.2 | 3.1 |

The first three are dropped. Warm, the first two columns took a mean of 30 ms without them, and 27 to 28 with them. A worker whose day files were evicted from a full disk loses more.
The client's hash index stays, because one shard verifies few keys, and a thousand do.

A day of `cdn` now takes 25.3 bytes per record: 12.4 in slim segments, and 12.9 in the day file. With `--memory 1GiB`, its rewrite took 412 CPU s per copy. Its effect on queries was not measured.

A day of 2.5 x 10^7 records of `wide` takes 95.9 bytes per record, against 50.1 before it is sealed: 36 in slim segments, 13 in the dictionary, and 47 in projections. Its rewrite took 294 CPU s per copy.
A day of 10^8 records aggregates better, and did not fit my disk. The rows and the dictionary alone take 49 of the goal's 58 bytes, so no encoding of these projections will reach it.

## No projections in hourly segments

`BenchmarkBuild` on 2^22 records of `cdn`, the size of one segment, gives 18.8 bytes per record of projections in 19 CPU s. The records span a day, which overstates the hourly projections.
The indexes that they would replace take 1.2 bytes, and the whole merge 3 to 4 CPU s. So few records hardly aggregate: the key cells are 80% of the rows. And on extents of under 3 million records, segments answer
as fast as day files or faster. So hourly segments keep their subsets, levels, heavy values and ranked codes.

## Wrong guesses

- That cold time was mostly decoding. Half of the cost of a byte was the fault of the memory that it was copied to.
- That a worker is idle after its start. It verifies all its copies, on the core of the queries, which took 14% of the first profile and is part of every cold benchmark.
- That direct reads are no faster on this disk. The earlier test had small pages.

## Interactions

No format and no answer changes, so retries, retractions, snapshots, late records, columns, repairs and backups meet nothing new. Slim segments with the dropped sections stay valid.

| With | What happens | Test |
|---|---|---|
| A refused, short or failed direct read | The run is read again through the operating system's cache, which reports the error | `TestDirectReadsReturnThePagesWhateverFailsOrIsRefused` |
| A damaged page | Every block is verified. Buffers are released only after the disk has finished with them | `TestDirectReadsAreVerifiedAndAwaitedAfterAnError` |
| | A damaged page that is read ahead fails only its own read | `TestReadAheadOfADamagedPageFailsOnlyItsOwnRead` |
| A merge removes the file | The direct descriptor is opened from the existing one | `TestDirectReadsOfARemovedFileReturnItsPages` |
| The memory budget | The buffers are allocated once. Without a free one, a read is buffered | The first test; `TestHugeHeapEndsWhenTheRuntimeHasMappedItsLimit` |
| The simulation | Its disk has no direct reads | |
