# Top-1,000 with URL keys

## Problem

Top-1,000 of the analyst mix took 479 ms at p50 and 623 ms at most on the loaded test machine, against a goal of 600 ms. Its verification round took 150 to 185 ms for 17 MB,
and about 115 ms passed outside the rounds, where a 50 KB result crossed the coordinator's 10 Mbit/s link twice. Both are link time, and both carry URLs.

## Options

Encoding a list of 1,500 generated URLs (81 KB), on one core:

| Design | Bytes | Encode | Decode |
|---|--:|--:|--:|
| Sort and front-code | 58,198 | 346 µs | not timed |
| S2 | 44,249 | 117 µs | 45 µs |
| Deflate, fastest level (kept) | 30,355 | 280 µs | 240 µs |
| zstd, fastest level | 28,662 | 390 µs | 128 µs |

A byte costs 80 ns on a worker's link, and a parent receives six lists in sequence, so the ratio matters more than the speed. zstd is slightly smaller, but its encoder
holds channels, which cannot be shared between the simulation's virtual-time bubbles.

1,000 workers x 400,000 records, 24 queries a run, alternated; p50 and maximum in ms:

| | Run 1 | Run 2 | Run 3 | Network | Coordinator link |
|---|---|---|---|--:|--:|
| Plain | 319, 414 | 326, 484 | 337, 503 | 39.6 MB | 54.6 KB |
| Deflated key lists and results | 285, 368 | 278, 408 | 312, 385 | 36.5 MB | 22.7 KB |

## Wrong guess

Front coding looked right for URLs. It removes only the directory, and the part that distinguishes two URLs is the larger one. Entropy coding gains on that part too.

What remains is the threshold round, about 28 MB of hashes when the k-th count is below the task count.

## A miss

At 3986aee with seeds 28021 and 28022, one of 60 queries took 953 ms, and the next 373 ms. Its filter, `LIKE '/assets/%'`, led the planner past the threshold to a sweep with 16-bit buckets, which took
484 ms in the tree and 215 ms to refine. No design has been tried for it.
