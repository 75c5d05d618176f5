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

## The slowest queries

At 3986aee with seeds 28021 and 28022, one of 60 queries took 953 ms, which made this the main job's target furthest from its goal. With seed 29001, 22 of 150 queries left the threshold for a pilot or a shuffle, in two groups:

- **A wide URL prefix.** The first round's estimate was two thirds of the bound, the threshold looked too long, and the sweep took 1.0 to 1.4 s.
- **Fewer than 500,000 matching records**, with a k-th count below 18. The sweep took up to 11 rounds, because its cost formula preferred 8-bit buckets and a refinement of all of them to one exact round.

Mean and maximum in ms, one run each on 1,000 workers x 10^6 records. All answers equalled those of the first row. The client did not accept gzip, which adds about 35 ms per 1,000 rows.
The top-2,000 column has 50 other queries, to show whether a design holds beyond the 22.

| Design | The 22 queries | Rounds | Top-2,000 |
|---|---|--:|---|
| Before | 405, 818 | 8.1 | 679, 1,429 |
| 1. Keep the verified leaders through a sweep (kept) | 330, 709 | 6.3 | 637, 1,285 |
| 1, and tighten the estimate before rejecting a threshold (rejected) | 295, 367 | 6.3 | 604, 1,229 |
| 1, and 2: run a doubtful threshold on 1/256 of the hash space (kept) | 311, 400 | 6.3 | 536, 807 |
| 1, 2, and 3: sweep a small selection in one round (kept) | 214, 367 | 3.9 | 528, 792 |

- A verified leader stayed a candidate after the sweep, so the estimate counted it twice and was up to twice the bound. Three verifications then replaced one or none.
- Tightening won on the 22 by luck. On this dataset the true bound lets at most 65,000 keys exceed a residual, just below the limit of 65,536, and for the top-2,000 it does not. The sample measures the reports instead, for 8 to 16 ms.
- The 22 were timed with 5 more prefix bits than the record count has. On distinct keys, up to one record in 64 would then collide and look like a count of 2. The kept width allows about k collisions, for about 1 MB more.
- Two queries still spent 190 ms on the driver, mostly copying tens of thousands of candidates that could not reach the bound. The threshold's last merge now drops those below three quarters of the estimate: 411 and 396 ms became 253 and 241.

The slowest of the 150 went from 1,425 to 436 ms, and their mean from 364 to 294. The mode, top-10 and top-100 of the mix kept their rounds and bytes.

Alternated on a machine that ran nothing else, with the seeds of the miss: 52 checked queries a run, during 1,000 batches/s. p50 and maximum in ms:

| Commit | Run 1 | Run 2 | Run 3 | Most rounds |
|---|---|---|---|--:|
| 3411e01 | 355, 949 | 335, 924 | 317, 869 | 10 |
| cd76060 | 369, **634** | 323, 474 | 325, 414 | 5 |

Run 1 of cd76060 missed 600 ms. It lost 117 s of CPU time to other virtual machines, and no other run more than 32 s.

The median query is unchanged. Its verification is bound by the links: URL lists cross four levels of the tree, six in sequence at each. A round of hashes before it saves what it costs.
